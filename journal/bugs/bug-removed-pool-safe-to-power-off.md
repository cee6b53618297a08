# A pool removed before the upgrade stayed safe to power off

**Found by** a model testing upgrades on real processes.

**How it showed.** A pool was retired and removed at format version 3, and its machines became another pool. Its report still said "safe to power off", also after `cluster upgrade`.

**Cause.** A run records its pool's machines only from format version 4. An empty record was taken for proof that none was reused.

**Fix.** Without that record, the report of a removed pool withholds the verdict and says why. The map has no join times, which could narrow that to clusters that have gained nodes since.

**Cost.** Such a report has `safe_to_power_off: false` even if no machine was reused. The runbook reads the verdict before `pool remove`.

**Test.** `TestPoolRemovedWithoutARecordOfItsMachinesIsNotSafeToPowerOff` in `internal/control`.
