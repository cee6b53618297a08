# A pool's summed report omitted an override in an earlier run

**Found by** a model testing restores on real processes.

**How it showed.** A set was overridden during a decommission, which was then stopped and started again. The report summed both runs to 300 moved versions, of which 220 existed, and named no override.

**Cause.** Overrides were listed only for the last run.

**Fix.** They are listed from the start of the pool's first decommission.

**Cost.** None. [The counts](bug-report-after-an-override.md) are still wrong.

**Test.** `TestReportNamesASetThatWasOverriddenDuringAnEarlierRunOfThePool` in `internal/control`.
