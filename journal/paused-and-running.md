# Measuring a move: alternation, queues and a verdict

## The problem

`poolbench` compared a move's p99 with the minutes before it, and printed one ratio. On virtual machines that p99 drifts by half with no move,
and a slow reference once made a rebalance that quadrupled the reads' p99 look acceptable. The ratio also named no cause.

## What was built

| Choice | Rejected | Why |
|---|---|---|
| A sampler on each server (`poolbench watch`) | Scraping all nodes from one client | Only the machine knows its stolen CPU time, packets and disk operations. Those explained most of the runs below. |
| One histogram with a label for each queue | Tracing single requests | A queue is instrumented with two lines, and the report finds it by itself. The cost: it shows each queue's slowest 1%, not the path of the slowest requests. |
| A bootstrap over blocks of 4 s | The binomial interval of a quantile | Slow requests come in bursts, so requests are not independent samples. |
| The measured ratio decides the verdict | Deciding by the interval's end | The intervals are 0.1 to 1.0 wide here, so nearly every run would be inconclusive. The verdict says when the limit is inside. |

## The shape

32 four-core virtual machines and three for clients, 12+4. One pool holds everything and drains into the other: 32 s with no move, then 20 s running and
20 s paused in turn. `archive` has one disk capped at 150 operations and 150 MiB a second, the catalog in memory, and 2,500 requests a second. `small` has four drives and
12,500 requests a second. Listings have four times their usual share, so that each set gets as many as on 80 machines. No run of this shape was audited.

Traffic passes through tunnels that use the machines' cores, processors differ by up to a factor of 2, and the hosts withheld up to 1.7 of a machine's 4 cores.
Each row is one run. The traffic before the move has other leaders than the traffic in it, so only the ratio to the paused move compares like with like:
that to no move was 0.69 in one run and 3.2 in another.

### Archive

Runs 1 and 2 share machines, and had their drives on a loop device, which doubled the disk operations for each byte. The others had them on the capped disk itself.
So the gain from run 2 to run 3 is not the commit's alone.

| Run | Commit and change | MB/s | PUT p99 in ms, paused and running | Range GET | Where the slowest 1% waited |
|---|---|---|---|---|---|
| 1 | 8eed776, baseline | 343 | 139, 565 | 79, 209 | `leader_append_body`, 547 ms. The leader sent 72 MB/s. 12 PUTs of the load got no answer. |
| 2 | 8d84bbd, admission, and bodies around the leader | 145 | 29, 44 | 28, 114 | `drive`, on all targets. The leader sent 12 MB/s. |
| | link's queue × 0.5 | 159 | 32, 36 | 52, 104 | The scheduler took the capped disks for hard disks, and ran them at the cap. |
| | × 2 | 258 | 29, 38 | 27, 109 | |
| 3 | 35659f8, capped disks stay under admission | 132 | 39, 46 | 40, 51 | One starved source's link gate held work back 91% of the time. |
| | × 0.5 | 143 | 37, 47 | 35, 44 | |
| 4 | f6fa1d6, paced streams collect in memory | 160 | 30, 36 | 38, 44 | |
| | × 2, the default since | 504 | 30, 34 | 29, 35 | `member_append_body` 23 ms, `drive` 14 ms |

### Small versions

Runs 1 to 5 share machines, and so do runs 7 to 9. Each row of runs 5, 8 and 9 is a single period of 20 s.

| Run | Commit and change | Versions a second | PUT p99 in ms, paused and running | Listing | Where the slowest 1% waited |
|---|---|---|---|---|---|
| 1 | 8eed776, baseline | 44,900 | 93, 121 | 124, 174 | `leader_append_body` and `raft_commit`. A target's leader sent 32 MB/s. |
| 2 | 87d52f5, admission, and imports sent to followers | 75,400 | 58, 93 | 96, 117 | The same, 57 to 87% of them on one leader. No node sent over 18 MB/s. |
| 3 | 35659f8, owners and sources read at once | 87,900 | 51, 80 | 76, 98 | `leader_append_body`, `leader_read_body` |
| 4 | f6fa1d6, link's queue × 0.5 | 76,800 | 54, 80 | 71, 139 | `leader_append_body`; most of a marker's rise was in no measured queue |
| | × 0.25, for 8 s only | 70,700 | 50 afterwards, 60 | 78, 87 | |
| 5 | 5098754, a prototype of relays, capped at 60 MiB/s: off | 31,600 | 145, 67 | 116, 125 | One leader, whose host withheld 1.4 cores during the pause |
| | on | 54,500 | 46, 69 | 70, 85 | The same leader |
| | off | 54,400 | 43, 59 | 56, 77 | |
| | on | 54,600 | 35, 37 | 60, 58 | |
| 6 | db048e3, zero-filled log segments, one vote on a leader's node; link × 2 | 110,400 | 86, 91 | 102, 127 | One leader, whose host withheld up to 1.7 cores. It was replaced 105 s into the move. |
| | log's queue × 0.4 | 54,900 | 139, 121 | 130, 154 | The same. Afterwards PUT p99 was 46. |
| 7 | 3f13b54, relays | 95,100 | 42, 68 | 55, 83 | No single queue or node: every round was a quarter longer. A leader handled 10,000 packets a second, from 13,500. |
| 8 | e9fe831, log's queue × 0.25 | 49,800 | 52, 52 | 55, 54 | Afterwards PUT p99 was 43. |
| | × 0.5 | 108,600 | 47, 52 | 50, 71 | |
| | × 0.25 | 36,100 | 39, 44 | 47, 53 | The sources were running out of versions. |
| 9 | cb64676, log's queue × 0.5; pacing up to 15 ms | 72,900 | 44, 54 | 54, 58 | |
| | up to 5 ms | 111,800 | 36, 45 | 59, 60 | `raft_proposal` 8 ms, `raft_commit` 11 |
| | up to 15 ms | 125,600 | 35, 44 | 45, 52 | `raft_proposal` 12 ms, `raft_commit` 9 |
| | up to 5 ms | 69,800 | 37, 44 | 42, 54 | |

## The main job on 80 machines

### Archive, 2b824c9: not valid

400,000 versions and 308 GB, 10,000 requests a second from 12 machines. A node of the new pool was killed for 5 s in the rebalance, and one of the old pool cut off for 8 s in the
decommission. All six errors were in the first fault. The audit of 4.8 million versions was clean. In the load, two PUTs got no answer for 30 s, and 60 got SlowDown.

| p99 in ms | MB/s | PUT | Marker | Version delete | Range GET | Listing |
|---|---|---|---|---|---|---|
| No move | | 45 | 32 | 33 | 40 | 53 |
| Rebalance | 370 | 50 | 35 | 37 | 270 | 64 |
| Afterwards | | 59 | 42 | 43 | 54 | 70 |
| Decommission | 446 | 62 | 44 | 46 | 69 | 85 |
| Afterwards | | 55 | 38 | 39 | 50 | 71 |

- The slowest reads waited in `drive` on the sources, nearly all in the rebalance's first 8 s. One drive's gate had risen to 230 requests a second before the move, above the cap.
- Compaction ran on the leaders in every state, at 85 to 190 MB/s in all, so the busiest sent 50 to 78 MB/s.
- A slow leader was replaced four times. The last replacement chose a node that had itself been replaced, and it then had 90% of the leaders' slowest waits.
- A listing's median rose from 26 to 34 ms between the first and the last state with no move.

### Archive, 7d7589c: not valid

The same plan and faults on other machines, with 296 GB. One error, in the first fault. The audit of 5.2 million versions was clean. In the load, 494 requests got SlowDown and three
failed otherwise; the two of those that were recorded had no answer for 30 s.

| p99 in ms | MB/s | PUT | Marker | Version delete | Range GET | Listing |
|---|---|---|---|---|---|---|
| No move | | 65 | 35 | 36 | 53 | 54 |
| Rebalance | 381 | 67 | 38 | 39 | 77 | 72 |
| Afterwards | | 57 | 32 | 32 | 48 | 45 |
| Decommission | 278 | 51 | 35 | 36 | 51 | 70 |
| Afterwards | | 44 | 28 | 28 | 38 | 50 |

- The worst ratios were 1.44 (range GET, 1.02 to 7.29) and 1.28 (listing, 0.83 to 1.55). The reference was slow too: hosts withheld up to two cores, and `member_append_body` had a p99 of 58 ms.
- The burst at the start remained. Two source pools had 12,800 waits of over 50 ms in `drive` in the first 9 s. In every later window of 8 s, range GET p99 was 49 to 70 ms.
- With no move, no node sent over 15 MB/s.

### Archive, aaeb4e6: not valid, by its rebalance

The same plan and faults on other machines again, with 297 GB. Two errors, in the first fault. The audit of 4.4 million versions was clean. The load ran at 1,980 MB/s; 19 requests got SlowDown,
and one had no answer for 30 s. A fault test ran on 22 further machines of the same network during the reference and the first half of the rebalance.

| p99 in ms | MB/s | PUT | Marker | Version delete | Range GET | Listing |
|---|---|---|---|---|---|---|
| No move | | 29 | 20 | 21 | 26 | 31 |
| Rebalance | 457 | 37 | 25 | 28 | 39 | 39 |
| Afterwards | | 38 | 28 | 29 | 35 | 38 |
| Decommission | 580 | 32 | 22 | 23 | 32 | 35 |
| Afterwards | | 31 | 21 | 22 | 28 | 34 |

- The decommission kept the limit: range GET 1.21 (1.12 to 1.79), and the others at most 1.12.
- The rebalance did not: range GET 1.50 (1.22 to 10.7), version delete 1.38 (1.26 to 1.47), listing 1.27, PUT 1.25.
- No burst came at the rebalance's start, but one did 15 s later: 8,400 waits of over 50 ms in `drive` on one source pool. Its cause is not traced.
- The new pool's first leader had about 80% of the slowest waits in `leader_commit` and `leader_append_body`. It was replaced.

### Small versions, 7d7589c: valid

30 million versions on four drives in each node, 50,000 requests a second. A leader of the new pool lost its power for 10 s in the rebalance, and all 24 errors were in that fault.
The audit of 46.6 million versions was clean.

| p99 in ms | Versions a second | PUT | Marker | Version delete | GET | Listing |
|---|---|---|---|---|---|---|
| No move | | 43 | 32 | 33 | 37 | 61 |
| Rebalance | 43,300 | 44 | 33 | 36 | 38 | 71 |
| Afterwards | | 37 | 28 | 28 | 32 | 55 |
| Decommission | 87,100 | 41 | 31 | 33 | 36 | 65 |
| Afterwards | | 37 | 28 | 28 | 32 | 54 |

- The worst ratios were the listing's: 1.15 (1.03 to 1.23) and 1.06 (0.92 to 1.18). The reference was 1.15 to 1.18 times the quiet minutes; against those, the worst were 1.28 and 1.20.
- The longest wait of a key operation was `leader_append_body`, with a p99 of 19 ms with and without a move.
- A slow leader was replaced 18 times, nine of them during the load. The largest node used 1,238 MiB.

## A rebalance on 1,000 nodes, d2b37cd: not valid

200 machines, 6+2, 50,000 requests a second from 32 more. The load was ended after 330 s, at 277 million versions; about 0.1% of its requests got SlowDown, and no client gave up.
One machine lost its power for 10 s, and another was cut off for 10 s. The run ended with the rebalance, to leave machine time for the archive, so it has **no decommission, no quiet minute and no audit**.
One client's results were lost, so the latencies and errors are those of the other 31. All six errors were requests through the machine that lost its power.

| p99 in ms | Versions a second | PUT | Marker | Version delete | GET | Listing |
|---|---|---|---|---|---|---|
| No move | | 38 | 27 | 28 | 33 | 118 |
| Rebalance of 56.5 million | 246,500 | 45 | 32 | 35 | 38 | 207 |

- The listing's ratio was 1.76 (1.35 to 2.08), the version delete's 1.25, and the others' at most 1.18. The p99 of `list_round`, which waits for the slowest of all sets, rose from 65 to 143 ms.
- The rate was about 350,000 a second for the first 95 s, and 93,000 near the end. The cause of that tail is not traced.
- The largest node used 853 MiB under the traffic. A slow leader was replaced 87 times.

## Emulated hard disks, c9eed71 against c441581: not valid

Medians of three alternating runs on an otherwise idle machine, with 16 GB stored. All 12 audits were clean.

| | c9eed71 | c441581 |
|---|---|---|
| No clients: rebalance and decommission, MB/s | 638, 794 | 620, 801 |
| 300 requests a second | 587, 624 | 492, 613 |
| GET up to 1 MiB, p99 in ms: no move, rebalance, decommission | 26, 55, 50 | 31, 33, 50 |
| Its maximum | 63, 162, 199 | 65, 105, 89 |
| PUT up to 1 MiB, p99 | 18, 82, 137 | 18, 40, 158 |

The loaded rebalance gives up 16% of its rate for that latency. Neither the decommission's slow PUTs nor the slower GETs with no move were traced.

## What the instruments taught

- **The first setting of a sweep is at a disadvantage.** Its periods hold the handoff and the gates' slow start, and more of its reads need a source.
- **A ratio to a slow pause proves nothing.** Run 6 has ratios near 1 at twice the latency that it had afterwards.
- **A new pool's log was slower.** `raft_log_sync` took 1.5 to 1.75 ms on average even while paused, and 1.0 later. With segments filled with zeros ahead it took 1.06, on other machines.
- **A wrong guess:** that run 4's unexplained rise came from gateways on starved hosts. In runs 5 and 6 no gateway had over 10% of the slowest requests.

## Seven more runs on 80 machines

Each had faults and a clean audit. None is valid. In the last, only listings missed, and they were 1.28 times the reference after the moves too.

| Workload | Link pieces, log constant | Rebalance | Decommission | Worst ratios |
|---|---|---|---|---|
| archive | 4, 280 | 628 MB/s | 625 | 1.22, 1.28 |
| archive | 2, 280 | 584 | 526 | 1.28, 1.06 |
| archive | 2, 190 | 712 | 402 | 1.43, 1.42 |
| archive | 1, 190 | 355 | 274 | 1.29, 1.37; other operations at most 1.14 |
| small | 4, 280 | 102,400/s | 215,000 | 1.29, 1.40 |
| small | 2, 280 | 108,500 | 119,400 | 1.49, 1.41 |
| small | 2, 190 | 82,500 | 85,300 | 1.10, 0.97; inconclusive, because a fault shortened a quiet minute |
