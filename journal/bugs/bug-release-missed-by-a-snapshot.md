# A follower missed a release of kept extents that came in a snapshot

**Found by** a model reading [an earlier fix](bug-kept-extents-return-after-a-failover.md); reproduced on the state machine. As a later leader, that follower would have reported `extents_kept` again.

**Cause.** The index of the release was only in the memory of the replicas that had applied its entry.

**Fix.** It is part of the set's state, from format version 4. Earlier versions never read it.

**Test.** `TestSnapshotCarriesTheReleaseOfKeptExtents`.
