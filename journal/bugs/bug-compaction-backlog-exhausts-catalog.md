# A voter that compacted slowly used up its catalog's reserve

**Found by** a full test run on a busy machine: `TestFullClusterServesReadsAndDeletesAndRecoversByDeletes/catalogs`.

**How it showed.** During the deletes, one replica stopped with "no space left on device" and could not reopen. The other two went on.

**Cause.** A delete takes space until it is compacted, and nothing slowed the clients for one voter. In a traced failure, level 0 held
17 MiB when the set became full, with 40 MiB usable. Tombstones arrived faster than its compaction ran, so the output no longer fit.
Level 0 then grew to 56 MiB. Deletes are refused only when a quorum is exhausted, so the voter ran to zero.

**Fix.** A nearly full voter reports a backlog while it compacts and level 0, plus the base level's excess, exceeds a fifth of its usable
space. The leader then delays each key write by up to 500 ms, unless a quorum has ample space. The report is the top bit of the space
in a heartbeat response. Older builds shift that bit out, so it needs no format version.

| Build | Runs with a stopped replica, at loads of 140 to 230 |
|---|---|
| c2996e1 | 1 of 19 |
| Before the fix | 1 of 19, and 1 of 8 with tracing |
| With the fix, and tracing | 0 of 100 |

**Cost.** Slower writes and deletes on a nearly full set, while a voter is behind.

**Tests.** `TestBacklogIsReportedOnlyOnANearlyFullFilesystem` and `TestCombineVoters` cover the report. `TestDeleteWaitsForTheBacklogOfANearlyFullFollower` fails without the delay.

**What remained,** until [a larger reserve and back-pressure](../catalog-space.md#room-for-a-second-copy) fixed it:

- The fix makes the failure rarer, and does not exclude it. An in-memory test with 32 MiB filesystems delayed each table write of one
  follower. At 1 ms it failed 3 of 3 runs without the fix. With the fix, 14 of 19 passed, 2 ran out of space, and 3 timed out for an
  unknown reason. At 2 ms and 4 ms most runs failed. The test is not deterministic, so it is not committed. Delaying writes even when
  a quorum has ample space did not help at 4 ms. A voter that has run out needs space freed by hand.
  `TestReplicaWithoutReserveOrFreeSpaceKeepsItsFilesUntilAnOperatorRemovesThem` starts from that state and shows that a new copy would fit.
  The replica does not make one by itself: it would have to be deleted, although intact, before a successor votes, which [replica-deletion](../replica-deletion.md) rules out.
- **Built, and rejected:** treating a replica that stops for lack of space as a corrupt one, so that the leader removes its vote and the node then deletes it. The expected failure then passes.
  But the node cannot know that a new copy will fit. A second test left one SSD of three full for five minutes, emptied another replica, and freed the space:

  | Build | The full replica's files | The set afterwards |
  |---|---|---|
  | Unchanged | kept | healthy |
  | With the deletion | deleted | unavailable until `cluster recover`, with one copy of its catalog |
