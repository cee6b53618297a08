# SIGHUP replaced a valid certificate with an expired one

**Found by:** a model testing certificate reloads.

**How it showed:** After the reload, the node served the expired certificate.

**Cause:** A reload checked only that the files parse and match.

**Fix:** A certificate outside its validity period does not replace one inside it. Its start may be 5 minutes ahead, for the issuer's clock.
A node still starts with an expired certificate, because its sets need it.

**Cost:** A certificate that is installed early needs another SIGHUP.

**Test:** `TestReloadKeepsAValidCertificateIfTheNewOneIsOutsideItsValidityPeriod` in `internal/cli`.
