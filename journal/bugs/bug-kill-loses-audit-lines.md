# Open: a kill loses the last audit lines

**Found by** a model reading the reference.

**Cause.** A request does not wait for its line. A kill loses up to 20 ms of lines, and a power loss a second, and the log did not show that.

**Fix.** An empty marker file exists while the log is open. A start that finds it writes an `AuditLogGap` line with `dropped=unknown`.

**Not fixed.** The lines are still lost. Only a synced line before each change would prevent that, and a full or slow disk of the log would then stop the node's writes.

**Tests.** `TestGapIsLoggedOnceAfterAKill`; `TestKnownIssueKillLosesTheLastEntries`, an expected failure.
