# A rollback of the control group across `decommission start` went unnoticed

**Found by** a model testing restores on real processes. It is beyond the fault model, because every drive is rolled back.

**How it showed.** Every GET hung, because the map named a sealed set. `status` did not say why, and a second start reused the run's ID.

**Cause.** [The check](bug-rolled-back-control-group.md) compared only the revision of the settings.

**Fix.** It also compares the map's epoch. While a set is ahead, the map does not change, not even automatically, and `control_rolled_back` is critical instead of "Data is safe".

**Cost.** None without a rollback. A change of the map before the sets have answered a new leader can still hide one.

**Test.** `TestRollbackOfTheMapAloneIsDetected` in `internal/control`.
