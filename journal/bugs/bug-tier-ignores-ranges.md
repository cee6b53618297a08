# A tier that ignored `Range` corrupted copies

**Found by** a model testing tiers, on real processes with a mock tier. No real store that does so is known, but HTTP allows it.

**How it showed.** `aws s3 mv` of a tiered object of 20 MiB exited with 0, stored its first bytes in every part, and deleted the source.
If the tier sent a `Content-Length`, every ranged GET called the object lost instead.

**Cause.** `tier.Client.Open` checked only the length of a response, if it had one, and `tier add` read only a whole object.

**Fix.** A response must start at the requested offset. Another one is an error of the tier, not a lost object. `tier add` also reads a range. The import already had this check.

**Cost.** One request more in `tier add`.

**Tests.** `TestTierThatIgnoresRangesIsRefused`, `TestWholeObjectInsteadOfItsFirstBytesIsNotLost`.
