# Bugs in the control plane

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `TestFullSetHandsOffItsSlots` | 507 while another pool was empty. | The set filled between two measurements. | A gateway that meets a full set asks the leader to measure and hand off now, then retries. A streamed body gets 503. |
| `TestWipedNodeRejoinsWithoutAnOperator`, `TestNodeReplace`, `TestDriveReplace` | Objects were unreadable with m nodes down after the rebuild was reported done. | Extents that were open during the new drive's inventory were neither repaired nor counted. | Repair closes, counts and rebuilds them. |
| `TestRacingInitsCreateOneCluster` | All three racing commands were refused. | Each reserved a different server first. | The first server is reserved before the others. |
| `TestRolledBackNodeCatchesUpAfterEveryVoterItKnewIsGone` | `status` called a restarted node healthy without asking it. | Freshness compared timestamps, and two polls can share one. | Polls are numbered. |
| `TestMoveToADegradedTargetSurvivesFurtherDriveLosses` | A decommission stalled at 100%. | A dead node was chosen as a new control voter, so the membership change never ended. | A node that is down is kept only if it already votes. The group is smaller until it returns. |
| `TestEvictionDoesNotCountADriveUnderRebuild` | Two dead nodes were evicted although a third drive was still empty. | Its inventory had ended, with every rebuild failed. | Repair reports which members lack shards. |
| Following the runbook | `status` called a serving set unavailable just after `node replace`. | Drives that were catching up counted as unreachable. | They count towards availability, not redundancy. |
| Following the runbook | A stopped decommission of 2 versions reported "2 of 4 moved". | The sets entered the handoff back to the pool in the run's account. | A stopped decommission keeps each set's total (`TestStoppedDecommissionKeepsItsTotal`). |
| Review | A set whose drives were all unmounted would have had them replaced by the empty mount points. | Automatic replacement did not look at the set. | It requires the set's quorum. |
| Review | A new pool with a removed pool's name would have been "safe to power off". | Reports were found by name. | The name must still denote the same pool. |
| Review | `node evict` and `node check` counted a drive under rebuild as a survivor. | Health meant only that the drive answers. | They ask the set's repair service. |
| Review | A replaced drive could have joined another set with its old shard files. | The map forgot replaced drives. | It remembers them, and accepts one only at its old position. |

## Bucket deletion

- One DeleteBucket in about a thousand got 503 during a drain. When the control leader resigned because its pool was leaving, the
  handler could return before its own context had noticed, so its error went to the client instead of causing a retry at the new leader
  (`TestBucketsAreDeletedThroughoutADrain`).
- With a set down, each DeleteBucket held the settings' lock while it waited for that set, and four of them delayed `migration throttle`
  by 39 s. The first emptiness check now runs before the lock.
