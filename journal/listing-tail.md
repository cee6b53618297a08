# The slowest listings on many sets

## Problem

On 1,000 nodes (125 sets), a listing's p99 went from 118 to 207 ms in a rebalance, while other operations rose 1.15 to 1.25 times. A page waits for
the slowest of all sets, so its p99 is a set's p99.99. Nothing said what a move adds to that.

## What a move costs a listing

**Refills were the largest cause that we could count.** `TestRefillAsksOnlyTheSetsWithLongHistories` has 100 sets, or 125 in the middle of a rebalance, and the
history lengths of `poolbench`. A key with more than about 150 versions ends its set's page early. For 500 pages of 1,000 entries from 100,000 keys:

| | At rest | In a rebalance | Since the change: at rest | In a rebalance |
|---|---|---|---|---|
| Pages with a refill | 33% | 27% | 33% | 27% |
| Pages with two | 1.8% | 1.4% | 0 | 0 |
| Sets that a refill asks | about 1 | about 50 | about 1 | about 1 |

A refill asked every set with few buffered rows, and the sealed part of a source nearly always has few. So three pages in ten waited twice for the slowest of many sets,
but only in a move. A refill now asks the sets whose pages end before the buffered rows give enough entries.

**The scan.** `BenchmarkListPage` has one set with 16 partitions and a million records, and applies one entry of the walk between two pages. CPU time of the thread, one run:

| | At rest | Target | Source, key order | Source, extent order |
|---|---|---|---|---|
| p50 / p99 in ms | 0.53 / 0.85 | 0.35 / 1.05 | 0.52 / 1.61 | 1.26 / 2.68 |

Fragmenting the memtable's range deletes, our first suspect, was 4% of all scans' time. A source of large versions removes records one by one, and its scans step over
them. On 35 machines with one set in each pool, the mean scan rose from 1.8 ms to between 2.1 and 3.5. On 125 sets a query reads 39 records in both states, with 1.6 and 2.2 iterators.
A leader now scans during its barrier, which takes about 3 ms on those machines.

**Not causes.** No round was repeated for moved records in the runs on 35 machines. A gateway's key operations keep its connections to the leaders open.
But a gateway calls each of 125 sets only once in two seconds, so after each of that run's 87 leader changes, its first call to the set had to search and dial. We could not measure that share.

## Bounding the tail

| Design | Outcome |
|---|---|
| Send the query to the leader again. | Rejected: the slowest waits gather on a few machines, so it would meet the same delay. |
| A follower answers after a read barrier. | Rejected for the same reason: its barrier goes through the leader. |
| The gateway asks a majority for pages, and takes the newest. | Rejected: three to five cold dials and scans, and the gateway would have to know the membership. |
| A follower waits until it has applied the longest log of a majority. | Rejected: a busy set always has an uncommitted entry, which only the leader can commit. |
| **A follower scans, and a majority reports that it has no later entry for the page's keys.** | Chosen. An entry outside the page does not matter, committed or not. |

The hedge starts at twice the round's median. The estimator of sealed reads would not do: a gateway lists once a minute, and its 125 simultaneous samples would move the delay from one limit to the other.
With a paused leader, a page takes 6 round trips in place of an election. A page with a key that is being written still waits for the leader.

`models/majorityread` shows six rules necessary. Its first version had an applied and a truncated index for each replica, and took 10 minutes for 90 million states; choosing them
when a replica answers leaves 412,000. `models/sourceread` shows that a follower's page must not count as read after a source's, because it may lack imports.

The first version hedged every round. The review showed that a lagging follower could then win the rounds that repeat a read, until the listing timed out. Only the first round is hedged now.

`poolbench chaos` with 20,000 listings and 25,000 version deletes in 150 s of pauses, partitions, kills and old disks found no discrepancy. A build that ignored conflicting keys had three.

## On 80 machines

One run of each shape, with all changes above together, so no change's own gain was measured. The runs had other changes too.

| p99 in ms | No move | Rebalance | Decommission |
|---|---|---|---|
| Archive: listing | 29 | 34 | 37 |
| One owner's call, and one source's | 17 | 19 | 19 and 19 |
| Small: listing | 72 | 85 | 100 |
| The same at the gateway, without the response | 42 | 61 | 44 |
| Pages that a hedge returned first, of those requested | about 8% | 25% | 16% |

- **A source's page was hardly ever hedged.** Its p99.9 was 40 ms in the archive's decommission, against 27 for an owner's. The delay starts at 30 ms and falls by 1% with each page, and a
  gateway reads a dozen in a run. It now follows the time of the owners' calls. That change came after these runs.
- The small decommission's rise was not in the catalog. In the 40 s that hold it, 11 of the 20 listings above 68 ms came from one of 12 clients, which stayed slow afterwards. We did not find why.
- On 5 sets, a hedge came first only once in 20.

## Refills on few sets

With 100 sets, a move adds no refill. With few it did, because a set's margin of four standard deviations is small, and zero for the only set of a pool. During a move a page also has rows that give no entry:
tombstones, the source's rows that they hide, and in `ListObjects` every marker. A slot at rest sends none of those.

A marker or tombstone now extends the page by one row, and a source's margin is at least an eighth of its share. `TestMarkersAndTombstonesOfAMoveCauseNoRefill` has one set that drains into another, 20% markers and 5% deleted versions:

| Pages of 18 that needed a second round | Before | After |
|---|---|---|
| `ListObjects` | 18 | 0 |
| `ListObjectVersions` | 17 | 0 |

On real processes, 29 of 117 pages had needed one in that shape. With 8 to 12 sets it was 23 of 970, against none of 158 at rest; the margin of those sets does not change. The page of a pool's only set is an eighth longer during a move.

## The wait for the applier

A leader scanned during its barrier, but then waited until its applier had reached the read index, although it returned the first scan anyway. During a move that is a wait for imports or removals, up to 1.6 ms for each round
of the log and longer on a starved machine, and a page pays the longest of all sets. A page without a conflict now needs only the quorum's confirmation. A barrier that rides on a log entry still waits.
`TestOverlappedReadWaitsForTheApplierOnlyAfterAConflict` blocks the applier. Saving or dropping a copy also counted as a conflict, and caused a second scan. Another model read the change, and found no fault.
