# What a small version costs, and what a move waits for

The goals were 20 µs of CPU time for each version on one machine, and 100,000 and 170,000 versions a second on 80. **20 µs is missed by a factor of three to four.**
On 80 machines the largest cost was one that no profile of one machine had shown, and the largest loss was a wait.

## Where the time goes

Commit fec34cc5, µs for each version, less what the same stage took before the move. One run each. The first three columns are `perf` of 4+2 with six voters on 12 busy cores.
The last is the profiles of all [80 machines](where-the-time-goes.md), with ten voters, in seconds 19 to 29 of the rebalance at about 68,000 a second.

| Stage | Role | Idle rebalance | Idle decommission | Rebalance, 10,000 requests a second | 80 machines |
|---|---|---|---|---|---|
| Decode, count and batch an import | each voter of the target | 15 | 14 | 17 | 36 |
| Unread removal | each voter of the source | 4 | 3 | 3 | 6 |
| Memtable | both | 4 | 3 | 6 | 14 |
| Flush | both | 10 | 11 | 14 | 15 |
| Compaction | both | 10 | 21 | 12 | **126**, all on the sources |
| Three scans, translation, receipts | the two leaders | 11 | 11 | 10 | 10 |
| Copy, check, import | worker | 5 | 6 | 6 | 5 |
| Relocations after the rebalance before | an earlier source | | 28 | | |
| Clients' reads of their sources | leaders | | | 10 | |
| Links, drives, Raft, scheduler | all | 15 | 26 | not separable | not separable |
| Sum | | 74 | 123 | | |

**A stage costs only a sixth more under load,** not three times as much. We had suspected small batches and wake-ups. A loaded run's figure divides all additional CPU time by its versions, and much of that is
spent for each second: clients read their sources, and the new pool's sets run logs of their own. On 80 machines the servers used 52 cores before the rebalance, 73 during it and 61 after it. The figure can also be too low: on
a busy disk the clients' batches grew during a move, and a decommission seemed to cost 12 µs.

## Changes

| Change | Its own gain |
|---|---|
| A parsed record has four words, so the compiler keeps it in registers. | `BenchmarkWalkEntries`, alternating: an import takes the applier 1.80 µs instead of 1.98 and 2.01, and a removal that reads 1.40 instead of 1.86. In a third pair the machine was disturbed: 2.88 against 2.08. |
| Bulk writes stay out of the batch's index; records are parsed by offset. | Together, 1.53 and 1.57 µs. They were not measured apart. With the first change, the import's stage fell from 15 and 16 µs to 9 and 10 in a whole move, and the memtable's rose by 1. |
| Optional compactions wait for one to five minutes after a walk's last removal. | [Below](#compactions-of-deletions). |
| A flow's first ranges move in stages. | [Below](#the-start-of-a-flow). |

The first two rows, on a quiet 32-core machine: `poolbench move --versions 1500000 --partitions 2 --connections 2048 --rate 0`, three alternating runs with clean audits. Pairs are rebalance / decommission.

| Build | CPU µs for each version | Thousands of versions a second | Source reads for each byte |
|---|---|---|---|
| fec34cc5 | 97, 71, 77 / 100, 97, 95 | 120, 144, 132 / 115, 102, 121 | 3 |
| With them | 56, 61, 66 / 95, 84, 83 | 155, 154, 144 / 131, 108, 124 | 3 |
| and in stages, which are now only used with clients | 62, 68, 68 / 87, 93, 102 | 155, 155, 123 / 116, 103, 101 | 9 |
| and without copying ahead | 70, 69, 69 / 99, 94, 78 | 188, 185, 206 / 123, 123, 156 | 23 |

**Copying ahead stays, although it loses here.** From the page cache, these moves of 2 to 5 s are up to a quarter faster without it, because they need not wait for a scan. From hard disks it
[gains a factor of 30](read-by-position.md#small-bodies), and on 80 machines each further pass over a draining set took 6 s. A drive is classed by its recent operations, so a choice by that would be wrong after each restart.

## Compactions of deletions

A source that keeps or divides a partition deletes key by key. Pebble compacts any table in which a tenth of the blocks are dense with deletions, and the clients' writes in the same table make
that rewrite the whole base level. So every flush cost each of ten voters a rewrite of its catalog. A temporary test gave one Pebble a source's load: 2 million records, of which
400,000 are deleted at 5,000 or 10,000 a second, beside 140 s of 2,500 writes a second. Four cases for each row.

| Threshold of dense blocks | MB compacted | CPU µs for each deleted record, with the clients' writes |
|---|---|---|
| 10%, the default | 229 to 256 | 16.5 to 18.3 |
| 50% | 207 to 240 | 16.1 to 17.6 |
| 75% | 132 to 142 | 13.0 to 13.7 |
| No such compactions | 0 | 6.3 to 6.6 |

Disabling them for good would leave the listings of an idle set to step over a mass delete. So the scheduler only defers them. A set with clients usually reaches a regular compaction first, and that drops the deletions.
An idle one runs a single compaction later, **which the benchmarks' minute after a move mostly does not count.** Meanwhile a scan of a walked partition steps over the deleted records.
At first only a running reclamation ended the deferral, so a source that was low on space kept its deleted records too. Any level other than the normal one now ends it.

On one machine under 10,000 requests a second the deferral has **no measurable gain**: 110, 126, 130 / 81, 76, 72 µs with it, and 119, 120, 125 / 74, 82, 71 without. A source flushes about once in such a move of 10 s.

## The start of a flow

On 80 machines the decommission moved under 70,000 versions a second for 24 s, and then up to 295,000. Its flows had 500,000 records, whose references did not fit in memory. So the leaders read record lists, gave up on them, and
scanned several times, at the floor of the scans' gate. Meanwhile the head of each flow, four batches in key order, read all of its extents for each batch. The drive gates of two starved nodes stood at their floor, and a pass took 6 s.

| Option | Verdict |
|---|---|
| No copies ahead on SSDs | 15 passes for each flow. Rejected on paper. |
| One slot group first | No further pass, but three more scans of the partition, and deletions all over it twice. Rejected on paper. |
| More memory for references | The logs would still be idle until a whole flow is copied. |
| One walk for all flows of a partition, with range deletes | It would remove most of a draining set's costs. It needs a removal with several fences, and one unreachable target would stop the others. Not built. |
| **Stages of consecutive keys** | Each has one scan of only its own keys and one pass, and is copied while the previous one is imported. |

On one machine with clients they change nothing, because no gate is at its floor there: 47,500 to 50,300 / 70,400 to 78,000 versions a second, against 50,400 and 53,500 / 69,700 and 82,000 with the head. A third run
with the head lost a fifth of its CPU time to the host. Those builds' stages grew half as fast as today's.

## On 80 machines afterwards

One run each, under 50,000 requests a second. The second build also has faster gates, larger link pieces and leaders that leave starved hosts, so **no row is the gain of one change.** Pairs are rebalance / decommission.

| | Before | Afterwards |
|---|---|---|
| Versions a second | 79,900 / 125,300 | 124,800 / 195,300 |
| Servers' cores above those before the move, in µs for each version | 264 / 150 | 143 / 121 |
| Seconds until the decommission imported 150,000 a second | 24 | 9 |
| The last tenth of each move, thousands a second | 92 / 45 | 183 / 242 |

Neither move has a tail now, and nothing here was built for that: the earlier one belonged to the gates of starved leaders. The decommission still imports nothing for six seconds. Its leaders scanned 20 million records for 7.8 million,
because each flow scans its partitions by itself, and the scans' gate charges a record of another flow in full. One scan for all flows of a partition is the next step.

## The suspected fixed wait

An idle decommission of 1.5 to 3.5 s had seemed to run at half its rate. It is not the archive, which those clusters do not have. Two waits do not depend on a move's size, or little:

- The first scan and copy of a dense range, in which no record moves: 0.5 to 1.1 s of the rebalances above.
- The control voters leave the retired pool after its walk, which took 0.5 to 1.4 s. In two of four runs the first transfer of the control group's leadership timed out. It came 15 to 20 ms after a change of the membership. We did not find the cause.

## Tried, and not kept

| Change | Result |
|---|---|
| No compression in level 0 | A version's flushes took 4.7 instead of 6.3 µs. The reserve for flushes would have to grow by half. |
| Table writes of 64 KiB instead of 4 | 6.3 instead of 6.7 µs. |
| No checkpoint of the archive while a move fills the set | The emulated disks wrote 1,352 instead of 1,466 bytes for each version of 1 KiB, and the move took 25.2 instead of 24.9 s, one run each. One checkpoint is due afterwards anyway, and a long log slows a restore. **The archive's share is unchanged.** |
| Record lists instead of three scans, for ranges of a million | 22.8 against 25.2 s, in one run each. |

The window of 131,072 records did not limit any run here: on 80 machines the workers spent 2% to 8% of their time on removals, and the rest on imports. It was not measured with both an archive and clients.

## A last profile

460883c2, an idle decommission of 500,000 versions from two dense partitions, in memory on 12 cores: 71 µs for each version, after 63 in the rebalance. One run.

| Share of the servers' time | Stage | Its largest part that is ours |
|---|---|---|
| 24% | Pebble's flushes and compactions, a quarter of it Snappy | |
| 23% | Six appliers on each side | the counters, 2%; the search for a partition's first record, 1.5%; the report's JSON, 1% |
| 15% | The source leader's scans, and the translation of locations | the search in a saved copy's list, 1.7%, and 0.9% more on the worker |
| 12% | TLS and sockets | |

Halving the distance between the copies' checkpoints would gain about 1%, for 25 MB in a partition of 33 million. No such change was made: together they would not take 10% off a cost that is three times its target.

## What stands in the way

- **Each voter stores each record.** After these changes that is about 1.5 µs to apply, 1.2 to flush and 1.6 for each compaction, so six voters exceed 20 µs by themselves. [Tables](import-tables.md) under a prefix would only postpone that,
  if listings are to keep their speed. On 80 machines a target's voters took 65 µs, which is two fifths of a core on each node at the target rate.
- **Bodies and links** take another 15 to 20 µs.
- **The source's leader finds the references of a range on one goroutine.** On emulated hard disks without clients, a range of a million records waits 7 to 9 s for that and its copies, and then imports in 4 s. The source's disks are 18% busy.
- **A relocation costs each voter about 18 µs,** three quarters of it in one lookup. It follows every rebalance that divides a slot group.
