# A run was shown as running while a rollback of the control group stopped it

**Found by** a model reading the code.

**How it showed.** On complete nodes, all drives were restored from a copy in mid-move, and the SSDs were not. Nothing moved, yet the run was `running` with a remaining time.

**Cause.** The walk waits while its set has newer settings than its node. That is right, because a lost revision may be a pause. The run's status did not know of it.

**Fix.** The run is `stalled`, and names the rollback. The wait ends with the remedy of `control_rolled_back`: an override skips 10,000 revisions, and the run completes.

**Cost.** None.

**Test.** `TestRunWaitsForARolledBackControlGroupAndNamesIt` in `internal/control`.
