# A failed snapshot stayed marked as restoring

**Found by** a model reading `internal/replica`, and then reproduced in a Go test, not on real processes.

If a snapshot transfer failed and the next leader still had the follower's missing entries, the follower caught up from that log. Until it restarted or installed a
snapshot, it confirmed no majority read and did not count toward the deletion of a removed replica. Its role in `status` was correct: that depends on `raftLoop.restoring`.

**Cause.** Only `resetLog`, `discardLog` and a restart cleared `state.restoring`.

**Fix.** It is also cleared when the commit index reaches the snapshot's while no transfer runs. Clearing it at the failure would be unsafe: the replica has adopted
the snapshot's membership without its entries, and would count as a stored copy of a removal. There is no cost, and no format changes.

**Test.** `TestFollowerThatCatchesUpFromALogForgetsItsFailedSnapshot` in `internal/replica`.
