# Settings above 8 MiB blocked `key revoke` after a rollback

**Found by** a model testing rollbacks on real processes.

**How it showed.** Before `cluster upgrade`, keys used [the extra MiB](bug-full-settings-block-commands.md). After a rollback, `key revoke` and `migration throttle` were refused.

**Cause.** The previous release refuses every revision of 8 MiB or more, even one that shrinks.

**Fix.** The extra MiB exists only from format version 4.

**Cost.** Until `cluster upgrade`, full settings refuse a new key, a tier, an import and a sign-out, as in the previous release.

**Test.** `TestSettingsReserveNeedsFormatVersion4` in `internal/control`.
