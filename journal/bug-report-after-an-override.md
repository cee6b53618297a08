# The report of a run ignores what an override has lost

**Found by** a model testing restores on real processes. **Open.** It is beyond the fault model, because every SSD of a set is rolled back.

**How it showed.** A target's SSDs were restored in mid-move, and the set was overridden. The run ended balanced, with 1,500 versions moved and verified, of which 789 existed.
After the same on a source nothing was lost, but `moved_versions` fell from 638 to 0.

**Cause.** The whole account is in the sources' catalogs. It records that a version was verified when it moved, and goes back with its own set only.

**What was done.** The outcome and the report of an ended run name each override of a set that the history has for its duration, and say that the account then proves nothing about existence.
The counts are still wrong. The source has deleted its records and the target has forgotten its own, so right ones need a second account in the targets' logs. That is a change of the format, and was not attempted.
Failing the run would bring nothing back, and the pool would stay as empty.

**Tests.** `TestReportNamesASetThatWasOverriddenDuringTheRun` in `internal/control`. `TestKnownIssueReportCountsMovedVersionsThatAnOverrideHasLost` is expected to fail.
