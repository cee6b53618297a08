# A set wrote to restored drives once the control group was stopped

**Found by** a model testing restores on real processes. It is beyond the fault model, because every drive is rolled back.

**How it showed.** After `control_rolled_back`, the nodes were stopped one at a time. Without a control quorum, a set acknowledged PUTs again. On the original drives, 8 of 17 got 500.

**Cause.** A leader without a cold start passed [the check](bug-bodies-written-to-restored-drives.md) at the first failed call to the control group, although earlier answers had shown the restore.

**Fix.** The check fails whenever the view stays behind, since [any node can supply a newer one](bug-stale-view-blocks-writes.md). Remembering the earlier answer
also passed the test, but would not cover a replica that first leads while the control group is down.

**Cost.** A new leader with a stale view stores no bodies until it reaches a node that has the view which its set has applied.

**Test.** `TestSetThatHasSeenTheRestoreWritesNoBodyAfterTheControlGroupStops` in `internal/control`.
