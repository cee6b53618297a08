# Client latency during and after a move

Unless stated, figures are from 18 four-core virtual machines and two more for clients, with two sets in each pool of six,
4+2, and 10,000 to 12,500 requests a second of `small`. Their hosts withheld 1 to 5 of the 72 cores, and p99 followed that
more than anything that we changed. So only two kinds of comparison count here: variants that every node switches between
each 4 s within one run, and clusters on the same machines that take the traffic in turn.

## Where a request's time goes

`poolstore_catalog_stage_seconds` was added for this. Means in ms on the leader, before the changes below:

| | No move | Rebalance | Decommission |
|---|---|---|---|
| Append the body | 11.8 | 13.7 | 12.6 |
| Commit | 6.7 | 9.3 | 8.0 |
| Read barrier | 11.3 | 13.1 | 12.9 |
| Read a source | | 3.4 | 2.8 |
| Look a record up | 0.1 to 0.3 | 0.1 to 0.2 | 0.1 to 0.2 |

A round takes about 3.5 ms there. So most of each stage was the wait for the next paced batch, not work.

## What stays after a move

One run on 80 machines had a p99 of 42 ms before the moves, 53 between them and 57 after. The suspects were compaction debt,
range tombstones, cache misses, more slot ranges and open extents, and pacing. That run could not separate a move from the time that it takes.

Three clusters with 2 million versions each ran on the same machines, and took 10,000 requests a second in turn, five times for 10 s each.

| p50 / p99 in ms | PUT | Marker | GET | Listing | PUT p99 of each round | Server cores |
|---|---|---|---|---|---|---|
| Two pools, never moved | 20.5 / 43 | 15.2 / 34 | 16.1 / 38 | 40 / 81 | 42, 48, 41, 35, 43 | 7.5 |
| Two pools, after a rebalance and a decommission | 22.3 / 42 | 16.1 / 32 | 17.4 / 35 | 42 / 80 | 39, 42, 47, 40, 41 | 7.3 |
| Three pools, never moved | 22.0 / 54 | 16.3 / 43 | 17.4 / 50 | 44 / 104 | 39, 40, 42, 45, 71 | 9.9 |

- **A move leaves nothing behind at this size**, 100 s after it. Lookups, commits, cache misses and compaction writes were alike. The median differs
  because the first cluster's paced interval was shorter, as its log writes show; the third, which never moved, has the second's median.
- **A third pool costs a third more CPU for the same traffic**, since each set's rounds cost the same whatever they carry, and each
  gateway's messages share fewer packets. That is no delay where the pool brings its own cores. It is one where all pools share a machine.
  The 71 ms coincided with a rise of the withheld CPU time from 0.9 to 3.0 cores on average.
- **p99 drifts without any move.** In a run of 160 s with no move, PUT p99 went from 82 to 112 ms between its halves.

## The main job on 80 machines

One run of `9f7a69c`: 80 four-core machines, 12+4, four drives each, 30 million versions, and 50,000 requests a second from 12 machines to every node.
There was no tier. A leader of the new pool lost its power during the rebalance; all 21 errors were in that fault's 19 s. The audit of 44.1 million versions was clean.
The load before it, with 37,000 connections, got SlowDown for 0.8% of its requests.

| p99 in ms | Versions a second | PUT | Marker | Version delete | GET | Listing |
|---|---|---|---|---|---|---|
| No move | | 53 | 37 | 37 | 48 | 83 |
| With the fifth pool added | | 52 | 36 | 36 | 48 | 81 |
| Rebalance | 34,800 | 65 | 45 | 52 | 60 | 126 |
| After it | | 51 | 35 | 36 | 46 | 88 |
| Decommission | 71,400 | 67 | 45 | 47 | 60 | 127 |
| The minute after it | | 62 | 42 | 43 | 57 | 102 |

The worst ratio is 1.53, against 1.96 for 0.1.0, and misses 1.25. The two operations above 1.3 are those that still wait for a source
in turn: its round trip takes 5 ms on average and 23 ms at p99. The rebalance's rate is about the throttle's floor.
PUT's 53 ms misses the target of 40. It is two paced stages of 11 and 7 ms on average, on leaders that keep 2 to 2.6 of their 4 cores busy.

Neither the new pool nor the rebalance left anything behind. The decommission's 1.16 has two parts that we did not separate:

- One leader's host withheld 0.6 cores in that minute, and each of its stages took twice as long. The other 14 leaders' stages were as before, on average.
- Followers of two sets of the new pool logged applies of 250 to 880 ms for a minute, also after the traffic had stopped, while their leaders still proposed 10 to 60 commands a second.
  The suspect is `Relocate`, which compaction sends: it looks 256 scattered records up on every replica's applying goroutine. Carrying the leader's lookups in
  the entry, as key writes do, would remove that. It is not built.

## Pacing

| Interval; pools of nine, 5+4, as 12+4 has nine voters | PUT p50 / p99 | Marker | GET |
|---|---|---|---|
| 4 rounds, at most 15 ms (before) | 30 / 82 and 31 / 112 | 24 / 71 and 24 / 84 | 28 / 78 and 29 / 96 |
| 3 rounds, 10 ms | 28 / 87 and 29 / 131 | 22 / 78 and 22 / 83 | 25 / 83 and 27 / 109 |
| **2 rounds**, 7 ms | 26 / 76 and 28 / 93 | 19 / 67 and 20 / 59 | 22 / 73 and 25 / 78 |
| 1 round, 5 ms | 27 / 73 and 27 / 93 | 17 / 60 and 18 / 67 | 21 / 65 and 23 / 78 |

The two figures are the halves of one run. One round was much worse on saturated two-core machines (scale.md), so we took two, and kept the limit of 15 ms.

**Sixteen clients** filled batches of five, and so were paced although the CPU was idle. A batch's size cannot tell them from
many clients spread over many sets, but its size divided by the set's share of the slots can. Pacing now also needs that to exceed 16.
Requests a second on an idle 32-vCPU machine, medians of three runs of 1.5 s:

| | One pool: GET | PUT | Marker | Three pools: GET | PUT | Marker |
|---|---|---|---|---|---|---|
| Before | 7,900 | 3,790 | 4,420 | 12,300 | 2,950 | 4,900 |
| Now | 11,900 | 3,670 | 6,620 | 12,300 | 2,820 | 5,350 |
| No pacing at all | 12,000 | 3,590 | 6,490 | 12,100 | 2,940 | 5,480 |

At 50,000 requests a second the CPU time did not change (348 against 344 µs). Sixteen clients that all use one set of three or more are still paced.
Two other designs were rejected on paper. Ending an interval when arrivals stop fails with several sets, because their completions keep arriving.
Probing whether the rate rises without pacing fails too, because one pacer of six changes it by less than its noise.

## A read's round trip to a source

A read queried its sources and then passed a barrier. Starting the barrier first is unsafe: a new leader can import the version and
the source can remove it in between. The proposed condition was to store the receipt's index with each removal, which changes the log's format.

Instead the source keeps the ranges of its last 256 removals in memory, and says whether one after a given position touched the queried
range. The owner sends a position that the source reported before a barrier that has passed since. `models/sourceread` shows that this is safe and
that each of its four rules is needed. A read takes two round trips instead of three, except right where the walk is.

During a rebalance, the mean HEAD at the gateway was 2.9 ms above that before it, and is now 0.6 ms above (one run each, with other pacing).
A delete by version ID still pays the round trip, because its log entry carries the source's record.

The same ranges fixed another cost. Any range delete had invalidated every prefetched lookup, so during a move a source's five
replicas repeated many lookups on their applying goroutines. Its gain was not measured alone.

## Flushes and compactions

They already yield their core every 200 µs. To bound what further isolation could gain, one variant stopped all table writes.

| PUT p50 / p99 in ms | No move | Rebalance at 39,000 versions a second |
|---|---|---|
| As committed, and again while it catches up | 27 / 61 and 25 / 59 | 26 / 62 and 24 / 61 |
| At most a quarter of a core | 25 / 58 | 27 / 60 |
| Stopped | 25 / 55 | 27 / 63 |

So a limiter, a child process or idle priority could gain at most a tenth on machines with a spare core, and none was built.

## Reads that hung for 30 s

The blocked callback of scale.md's bottleneck 7 is still not identified. Its two groups resumed together, which fits one stalled disk read:
Pebble makes all readers of a block wait for the first. What made one blocked read hang 60 others is fixed: after 20 ms, another goroutine
takes over the rest of a barrier's callbacks.

## The 762 ms stall at 40,000 writes a second

The stall of 0.1.0 is neither explained nor shown to be gone. One repeat of its load on 754c7f1, `poolbench serve steady --connections 2048
--duration 10m` on 32 vCPUs, was inconclusive: steal time was 39%, and the cluster served 29,324 requests a second at 452 µs of CPU each, with no error.
So the run cannot rule out a CPU regression either.

The longest request took 624 ms from its sending. In that second, the one disk of all 18 nodes wrote 857 MiB, against 145 to 208 MiB in the
five before, and steal time was low. No node logged a leader change, a slow replica or a write stall. The writer is unknown: simultaneous flushes or
compactions of the catalogs, or the kernel's writeback of poolbench's record. A repeat should sample `/proc/PID/io`, dirty pages and Pebble's
counters each second.
