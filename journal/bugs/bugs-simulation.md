# Bugs found by the simulation and by the Raft fault test

Seeds fix the fault schedule, not goroutine scheduling, and the schedule has changed since.

## `internal/replica`, `TestRandomFaults` and the membership test

| Symptom | Cause | Fix |
|---|---|---|
| A follower stayed behind for ever after a snapshot (4 of 24 seeds, with the next) | Raft waited in its snapshot state for a report that never came | the leader repeats the offer after every heartbeat |
| A leader with a slow disk froze and answered no poll | it read old entries for a lagging follower one by one, on the Raft loop | windows of 2 MiB are read on another goroutine |
| No quorum after two lost disks (1 of 1,500 seeds) | a departing voter that seemed unhealthy was removed before its successor was promoted, and four voters tolerate only one loss | the successor is promoted first; six voters tolerate two |
| Two groups with one ID | all desired voters were replaced at once by empty nodes that were allowed to bootstrap | the test broke a contract that was not written down; the node and the control group already kept it |

## `internal/simulation`

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 43, 47, 75 | a set stayed unavailable after a bit flip and a restart | the corrupt replica waited for a quorum before it was discarded, and the restarted voters waited for its answer | a node without a working replica answers polls as "lost" |
| 54 | the control group stayed unavailable after an empty disk and a power loss | the emptied node had no identity to answer with, and `node replace` needs the control group | a server with another identity at the voter's address counts as "lost" |
| 3, 20, 33 and others | a node with a full disk spun on a core and could not be closed | Pebble retries a failed flush without delay, also inside `Open`, and expects the process to exit after a manifest error | the catalog's filesystem fails the store at the first write error and discards later changes |
| 165 | the same, in compactions | they failed on the discarded tables | a failed store allows no compaction |
| 1015, 1031 and others | division by zero in Pebble | my first fix for that set the compaction concurrency to zero | a scheduler refuses the compactions instead |
| 86 | a replica never came back after a bit flip | a manifest that lost its tail names deleted tables, which Pebble does not mark as corruption | errors of `Open` count as corruption unless the system or the format version caused them |
| 1565 | **an acknowledged delete of a version had no effect** | the leader's dry run hit a read error, which looks like an absent record; the error was ignored, and the prefetched "absent" went into the proposal, where the healthy replicas trusted it | a storage error ends the request before it proposes |
| 1900 | a scrubbed set lost its quorum when m nodes were evicted | a third replica had a bit flip in a table that nothing had read; the scrub covered extents only | a scrub makes every catalog replica verify its tables |
| 3280, 5252 | the control group never moved off a draining pool | the new voters restarted while still empty, and polled only each other; nothing told them who the old voters were | a recovering replica also polls the last node that sent it a heartbeat |
| 7258 | a replica failed on the same entry after every restart | only restored tables had value blocks, and a damaged one reads as an empty value; the decoding error hid the corruption, so the replica was not discarded | restored tables have none, and a stored record that does not decode counts as corruption |
| 93 | the linearizability check never ended | its timeout does not expire in simulated time | the search is bounded in steps too |

## Errors of the simulation itself

None of these changes relaxes a check.

| Seeds | Error | Change |
|---|---|---|
| 24 | the fault-free traffic used an emptied node of a retired pool, which rightly answered 503 | it uses members only |
| 133, 288 | a decommission had failed during the faults, and the final phase tried another pool | it retries the draining pool |
| 6020 | it destroyed m nodes 14 ms after the scrub had discarded a third replica, which is m+1 faults | it waits until the cluster reports health |

## The run of 10,000 seeds

Seeds 1,001 to 11,000 ran in batches of 250, each built from the newest commit, so that the speed work was tested as it
landed. It is therefore not 10,000 passes of one build. 9,978 passed. The failures: 16 divisions by zero, then 1565,
1900, 3280, 5252, 6020 and 7258. Only 1565 gave a client a wrong answer. The last 3,742 seeds all passed.
`TestRandomFaults` passed 3,000 seeds after its last fix.

## An undecided key in seed 93

In about 3% of its schedules, seed 93 had a key whose linearizability search reached the step limit, which fails the seed. A second
branch order decided only 1 of 6 such cases. The search now also prunes lists that a remaining read cannot accept, and visits one
permutation of versions whose order no read observes. The limit and the seed are unchanged; 192 of 192 runs then passed.

## Why the simulation missed the holes in rebuilt shards

The independent check lost a version to an interrupted rebuild (cb1945c). The simulation could not see that: it scrubbed, which repaired
the holes, before it removed any drive; only 0.5% of its bodies filled a stripe; and no fault was aimed at a rebuild.

It now reads every referenced byte from copies of the disks' synced state, without each choice of m drives, as soon as the cluster reports
health. The reader is the production extent client on a network of its own, so the check knows no file format and triggers no repair. A new
phase writes large bodies, rolls m drives back, and injects faults after a random number of accesses to their shard files.

| Build | Seeds that fail the redundancy check |
|---|---|
| cb1945c reverted | 6 of 100, with files of full size |
| e6b6ae0, which has that fix | 3 of about 55; not diagnosed, because the next build was ready |
| with a recorded synced prefix per shard | 0 of 310 |

## Broken builds that showed only as unavailability

| Build | Why | Change | Result |
|---|---|---|---|
| No walk fence | TCP keeps order and a closed connection drops its frames, so no step ever arrived after a reversal | set operations are recorded and delivered again, up to minutes later | the audit finds lost or resurrected versions in at least 8 of 24 seeds |
| No log fsync | a power loss took the whole log since the start, and recovery rightly refused to go on | a third of the seeds write everything back, acknowledge a few writes and cut all power | the acknowledged writes are gone |

## Bugs found since

4,837 seeds from 20,001 on ran on 23 successive builds, and 6 failed. One further run of a seed from 1 to 12 passed but took 66 s of CPU.
Two more runs of each were normal, so the cause is unknown; a long linearizability search is the suspect.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 20109, 20732 | some versions could never move, so their pool could not retire | a stop came between the two steps of a release, so empty slots stayed sealed at the source after the owner had dropped it; the next run planned a wider unit, and the fence refused all its imports | the fence requires the source only on the slots of the imported records; seed 20732 failed 4 of 10 runs before and 0 of 10 after |
| 21067 | a scrubbed set needed an override after one rollback and a power loss | another replica's Pebble manifest had a flipped bit; only a restart reads the manifest, the Raft log and the control files, so their damage could accumulate | the scrub checks the manifest, the options and the log; each node checks its control files every 30 s |
| 21830 | a set lost its quorum just after an eviction | the member that took the evicted voter's place had never had a scrub request, which travels in the log; it found old damage between its promotion and the removal of that voter | replicas that do not vote check their files every 30 s |
| 24796 | a GET and a copy got 503 during a move without faults | their versions were deleted between the lookup and the read, and a move frees its source without the grace period for readers | such a request restarts if no byte of its response has been sent |

Seed 21450 was an error of the simulation. It reported a leaked transition intent after 5 minutes, but intents expire by the wall clock, and the
owner's was 4 min 55 s behind. All clocks now jump to the highest offset before the leak check, whose timeout is unchanged.

Seeds 30,001 to 40,000 then all passed on one build, 6363fb6. That build still had the defect that ebde34d fixes (bugs-extent.md).

## Tests that failed under load

| Test | Cause | Change |
|---|---|---|
| `FuzzAnswersDoNotDependOnMoves` | 400 steps for each input took 2.1 s of CPU without coverage counters, against Go's limit of 10 s of wall time | 60 steps, 0.2 s; the seeded test keeps its 400 |
| `TestETAAtOneFifthIsWithinOneFifth`, about 4% of runs | a defect: progress omits unfinished batches, so the last sample can understate the rate; the ETA was 0.94 to 1.31 times the truth | the rate comes from the best sample of the last 5 s: 0.90 to 1.06 in 140 runs; the test is unchanged |
| `TestFullClusterRefusesWritesUntilVersionsAreDeleted` | it read the status once, just after a leader change, when the new leader had not yet checked the drives | it waits for that problem to go, and still requires exactly one |
| `TestConsoleFollowsADecommissionOnARealCluster`, once | chromedriver did not start; probably its free IPv6 port was in use for IPv4, but its output was not kept | the test chooses the port and prints that output |
| `TestPausedGatewayReroutesItsWrite` | a defect: when a set became drained, its 4 s lease applied to the past too, so a gateway that had been paused for 5 s lost its upload at once | the short lease starts with the drain; the test is unchanged |
| `TestFailedDriveLeavesItsNodeServingAndIsReplacedByASpare` | it named the spare before the control leader had heard from the restarted node | it waits until `drive list` shows the spare, as the manual says |
| `TestWritesApplyOnceWhenLeaderPauses`, 30 of 500 runs | a defect: if a probe reached the new leader before it served, the gateway waited the whole probe timeout for the paused one, so a failover took 2.1 s instead of 1.1 | the probe ends once the successor has answered; the test is unchanged |
| the same, 2 of 600 runs after that | two split votes in a row | of two candidates in one term, the better one retries first; 1,173 of 1,173 runs passed |

## With SSDs, staging and resource faults

| Seed, build | Symptom | Cause | Fix |
|---|---|---|---|
| 3801, 03635dd | a scrubbed set still had a damaged shard | `scrub start` began with the catalog, whose damage stopped the leader's replica; the extents' scrub then never began, and the command reported success | the checkpoint is stored first, and a start that fails is repeated on the next leader |
| 4046, 02bcdc9 | acknowledged bodies were lost after a rollback of one node and 2.5 s of read errors on another | the staging journal took a device error on its directory listing for an empty directory, and deleted every segment; recovery and compaction did the same with a segment that they could not read | only an absent file, or one that was read, is ever dropped |
| 4569, 3615191 | the same, on a node without an SSD | the same | the seed passes on that build with only this fix applied |
| 4117, 02bcdc9 | a write got 507 while `status` was healthy | the nodes' reports of a full catalog lag behind the leader's verdict | `status` uses the verdict |
| 5018, not kept | a rebalance failed, because it had moved one marker more than it had sealed | after a correction, the walk learned from the map that a diverted slot was no longer kept before the set's log did | the walk follows the log, and a removal from a kept slot stays out of the account |

Before c9eed71, seeds 6,000 to 6,959 all passed, in batches on six successive builds.

## SlowDown in the steady-staging phase

Seeds 49, 67 and 130 got SlowDown within 5 s of that phase's start. It shrank the SSDs half a second after a power loss of all nodes, when the dead writers' tails
held up to 3.9 MB of a journal that now had 1 MiB. No SSD shrinks, so the phase now first lets those leases expire; its load and its assertion are unchanged.

The reachable form of that state remains: if a journal is full when its writers die, uploads are refused until their leases expire, 15 s after the last change of leader.
Shorter leases for full journals would close live extents during an overload, and were not built then. Now the lease of 4 s applies once the leader has reported `staging_blocked`, which takes 5 s of refusals.
A live writer renews every second, and one that loses its extent all the same stores its bodies again.
