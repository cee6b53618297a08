# A model's review of access, the archive and the second site, and its runs under faults

A model that wrote none of the code read these changes before they merged, and recorded what clients sent to real processes on one overloaded machine.
It judged answers, not latency. Of its scripts, only `test/independent/run-partitions.sh` is in the repository.

## Found on real processes

| Finding | Cause | Outcome |
|---|---|---|
| After `pool abandon`, an unversioned key had two null versions. A DELETE uncovered the older one, and nothing could delete it. | Its tombstone was lost, and the null index has only the newest. | Fixed in a8b15d9a. Both are listed until the next write. |
| After a forced promotion, three keys had another order at the replica, while the status was `synchronized`. | A write during the scan displaced a version from the last page, so it was not stored again. | Fixed in 1687df5e. |
| A client that keeps its connection got 503 after `pool remove`, each time after 10 s. | A retired node never closed connections. This probably explains the 503s of the chart's test: the two that were seen here came in its last seconds. | Connections are closed since 7d9a5a16. A request to a removed node still waits 10 s. |
| A bucket with 10 MB of versions was refused under a quota of 30 MiB. | Versions that are deleted before they have moved still count. | A known issue. |
| `status` called 8 of 12 working nodes down, once, for under 3 s. | The control leader was starved, at a load of 280 on 32 cores. | Open, without a test. |

## Found by reading

| Change | Finding | Outcome |
|---|---|---|
| Policies, STS | A policy let an `append` key set a lifecycle rule that expires every version. | Fixed. |
| Archive | A suspended target let its sources remove records on unarchived receipts. | Such moves wait. |
| Archive | A restore gave up on slow drives, so an emptied drive could hide a block with m+1 copies. | It waits for every listing. |
| Second site | The owner of one bucket could make any empty bucket of the other site its replica, with the site's admin key. | Only an administrator configures replication. |
| Second site | The site's key could replace a body under compliance retention, by reordering it, or by planting its copy in the quarantine. | Only the replica's own bodies are stored there. |
| Second site | A version could be `COMPLETED` before the first scan had copied it. A quarantine had no policy. `site sync` kept revoked keys. | Fixed. |

No defect was found in the quotas' claims, the single deletes of outbox records, the retired pool's control vote, `node check` with offline members,
the omission of deleted versions at a source, the change to small cells, the repeatable commands, one-node clusters or the `recovered` probe.
Not read: most of the CLI and the tests, and the second site's comparison, status and client.

## Changed fault tests

| Test | Verdict |
|---|---|
| `TestOneSlowDriveIsWrittenAround` | **Less strict:** detection may take 4 s instead of 2 s. |
| `TestAbandonedPool` | **Less strict:** it no longer loses a pool that has every control vote, which cannot be abandoned. |
| The replaced expected failures of the retired vote, `node check`, slow uploads and deleted histories | As strict or stricter. |
| `TestMoveToADegradedTargetSurvivesFurtherDriveLosses`, the count of voters after a decommission, the premise of a restored copy | As strict or stricter. |

## Runs

The recorder of `test/independent` ran beside a random schedule of faults. Further clients checked that each change has exactly its event, in order,
and that a changed policy or a rotated role holds on every node. The builds had two edits: a clock offset for each process, and adjustable limits of the walk,
so that small ranges count as dense. A power loss shuts XFS down without a flush; the loop devices keep unsynced direct writes.

| Sets | Faults | Build | Operations |
|---|---|---|---|
| 2+1 | cut links, isolation, pauses, kills, a cut tier; dense | c6530d44 | 86,730 |
| 4+2 | full, emptied and rolled-back devices, kills, a power loss | b216d062 | 108,546 |
| 3+1 | a rolling upgrade from f5cd6ea, a rollback and `cluster upgrade`, with partitions and pauses | b216d062 | 139,778 |
| 4+2 | 10 power losses, 3 of them with m nodes absent afterwards; dense | b216d062 | 77,471 |
| 12+4 between two 2+1 | m rolled-back SSDs, random cut links, 2 power losses, clocks off by up to 7 minutes | 283f82cf | 79,550 |
| 3+1 | full drives and SSDs, random cut links, a cut tier, a power loss | efa9fb94 | 100,256 |
| 2+1 | the upgrade again, with power losses and emptied drives | 510ba03b | 105,040 |
| 4+2 | all of those kinds except clocks and the upgrade, and packet loss; 636 saved copies | 2ac1cc1e | 121,972 |

None lost a version or gave a wrong answer, and 52,363 events matched their changes. Two runs had violations of other rules. In the third, the recorder asked to evict the nodes
that `status` had called down, and was refused. In the fifth, 15 restored copies outlasted an expiry of 5 s, presumably because a clock had been ahead.

| Other scenario, under load | Runs | Result |
|---|---|---|
| `run-partitions.sh` | 2 | Passed. |
| `pool abandon` in mid-move, with a node killed | 5 | The null versions, in 2. The script ended early in 1. |
| `set restore` of a source or a target: with a tier, twice in a row, with m nodes absent | 7 | Nothing from before the recovery point was missing, and `set lost` named every unreadable body. |
| Drains of up to 3 of 4 pools in 43 runs, with clocks off by up to 10 years | 1 | Passed. |
| A quota during moves, then `accept-loss` with a node killed | 1 | The excess was 39,720 bytes. Exactly the 10 damaged bodies were given up. |
| Two sites in moves: at least 11 planned promotions, and 4 forced ones | 4 | The wrong order, in 1 of the 2 runs before its fix, and in neither of the 2 after it. |
| `set restore` at a primary, and at a replica | 2 | Both sites ended equal and readable. |

The checks have failed on the first two findings. That of events reported a removed event after each run. That of policies was never seen to fail.

## Not tested

- Separate machines, more than about 500 requests a second, dense ranges of their real size, and slow or emulated hard disks.
- OIDC, Object Lock and tiering at a second site, a long suspension of the archive, and `cluster recover`.
- Which versions an abandonment must keep: the check knew only the affected slots, and then required exact answers from the surviving state.
