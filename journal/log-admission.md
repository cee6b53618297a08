# Admitting a set's background entries by their cost

A set's gate admitted 190 records for each (delay + 8 ms), so at most 23,750 a second on any machine, whatever a record cost.
The 8 ms stand for CPU time that the records take from clients on other machines, and were calibrated with four cores.

| Option | Result |
|---|---|
| A higher constant | On one machine under 50,000 requests a second, a fixed 40,000 records a second raised the PUTs' p99 from 17 to 60 ms, in the one run on a quiet host. At 13,000 the ratio had been 1.8 to 2.5. |
| Count the leader's measured apply time, and multiply the whole rate by the processors | Built first, and dropped before it had a usable run. It gives the same weight to a delay on 32 cores as to an eighth of it on four, although a set has one applier on both. The 18 processes of one machine each believe that they have seven processors. |
| **Count the measured time, and divide only the 8 ms by the processors** | With four cores and 3 µs for a record, nothing changes. Clients that wait still hold the move back, on any machine. |
| Steer by the machine's idle CPU time | Not built. Several sets would each claim the same idle time, and a container does not see its host's. |

The cost of one round with clients is scaled too. At 512 records for each round, 330 rounds a second would have been the next limit.

`TestAdmissionFollowsTheMeasuredCostAndTheProcessors`, in simulated time with 64 clients:

| Time for a record | Processors | Before | Records a second |
|---|---|---|---|
| 3 µs | 4 | at most 23,750 | 23,552 |
| 6 µs | 4 | the same | 11,776 |
| 1 µs | 4 | the same | 70,656 |
| 3 µs | 16 | the same | 94,208 |
| 1 µs | 32 | the same | 205,312 |

On one machine, with ed35de6c and `poolbench move --versions 2000000 --partitions 4 --connections 2048 --baseline 6s --move-limit 25s`. Each is one run, with a clean audit.
That commit also has unread removals, six voters and the bodies copied ahead, and ran with the default cache, so the gate's own share is not known.

| Requests a second | The host withheld | Rebalance, versions a second | PUT p99 in ms, before and during | Decommission | PUT p99 |
|---|---|---|---|---|---|
| 25,000 | 3% | 33,600 | 15 and 43 | 65,000 | 16 and 52 |
| 50,000 | 4% | 12,200 | 34 and 186 | not reached | |
| 50,000 | 14% | 6,200 | overloaded before the move | not reached | |

So a set now passes the old limit where its clients leave room, though not at a valid p99. At 50,000 the rate is no higher than the 13,000 of 4353478d, and the ratio of 5.5 is worse than its 1.8 to 2.5.
The servers used 18.9 cores before that move, against 16 to 17 in runs with five voters. Those were other hosts.

(The last section has the calibration that this paragraph asked for.) **The reference of 3 µs is the middle of an earlier range, 2 to 4, and no cluster has run this gate.** If four-core leaders take 2 µs, their sets admit half as much again as before,
which once raised p99 by a third. `poolstore_raft_admitted_records_per_second` shows it, and `referenceUnitTime` is the constant to correct.

A walk with clients also keeps at most 131,072 records between their scan and their removal. That limits a set only where this takes over a second,
as on hard disks, whose removals wait for the archive.

## The builds in alternation

86ab106c against 859533ba, which has none of this admission, the unread removals, the copies ahead or the sixth voter. Three runs each on one quiet machine, all with clean audits:

```
poolbench move --versions 700000 --partitions 2 --connections 2048 --sample 0.01 --move-limit 22s --rate 25000 --baseline 5s
```

| Medians: rebalance, decommission | Versions a second | PUT p99 in ms: no move, then during each | Cores with no move | CPU µs for each version |
|---|---|---|---|---|
| 859533ba | 18,003; 18,289 | 9.1; 15.0; 12.0 | 13.8 | 293; 159 |
| 86ab106c | 31,459; 44,815 | 8.2; 18.9; 31.7 | 14.3 | 216; 137 |

**The moves are 1.75 and 2.45 times as fast, and clients notice them more.** Neither build is within 1.25 times. The runs do not say which change causes the higher p99.

**Open: an idle decommission may have become slower.** With `--rate 0` it moved 67,000 to 81,000 versions a second, against 146,000 in the earlier build's only sample. The moves took 1.5 to 3.5 s at a similar
CPU time, which suggests a fixed wait, such as for the archive or for the first copies. It was not traced.

## On separate machines

**The gate was slow to start.** On 80 machines (fec34cc5), a rebalance's tenths ran at 34, 52, 66, 69, 87, 90, 103, 106, 99 and 92 thousand versions a second. A step with a long delay
resets a gate's growth, which protects volumes with a hard limit. A host's pause of 30 ms was such a step. A log's rate has a bound, so its gate now starts where the clients' delay
puts it, and has no such rule. With that and [other changes](cpu-steal.md), the second tenth of the run below had 138,000, of a mean of 146,000. The gain of the gate alone was not measured on machines.

**The rate that clients tolerate.** 32 four-core machines, 12+4, four sets draining into four, which had all 12,500 requests a second. Every node changed its variant each 6 s, for 122 s; one run, not audited.
The figures are from three of the four clients. The host of the fourth withheld so much that its p99 was 110 to 178 ms in every state.

| Variant | Imports a second | PUT p50, p99 in ms | Leaders' mean commit | A target follower's cores |
|---|---|---|---|---|
| No move, before it, with eight sets | | 21, 61 | | |
| No move, afterwards | | 20 to 23, 44 to 62 | 3.5 | 0.68 |
| The gate as it was | 102,000 | 25, 69 | 4.8 | 1.04 |
| Twice its rate | 202,000 | 31, 102 | 6.2 | 1.23 |
| Four times; the links limit | 198,000 | 32, 98 | 6.2 | 1.48 |
| Twice, with background threads at `SCHED_IDLE` | 135,000 | 29, 84 | 5.6 | 1.22 |
| Four times, with that | 134,000 | 31, 92 | 6.1 | 1.23 |

Leaders applied a record in 1.4 to 1.6 µs, so the unchanged gate offered 37,000 a second for each set; other limits kept its variant at 25,000. We lowered it by an eighth, and state it
as what it is: 5% of the applier's time on four processors.

**That share is still a calibrated constant.** The gate's delay hardly sees the move: it was 1.8 ms at 102,000 and 2.3 at 202,000, while the commit grew by 1.4, because the uncontended round that it subtracts rises with the move.
The cost is spread over every hop's run queue and the tunnels. A gate that learns it from short pauses would have to resolve a tenth of a p99 that drifts by half, and was not built.
If the applier becomes cheaper and the transfers do not, `queuedApplyTime` must be lowered.

## Against f5cd6ea at 50,000 requests a second

The 12,200 versions a second above looked like a regression from f5cd6ea's 19,000. That run had dense partitions, in which f5cd6ea [moved 12,900](move-benchmarks.md#dense-partitions-and-peak-rates-f5cd6ea-against-4353478d).
These are alternating runs without them, on quiet 32-core machines, all with clean audits:

```
poolbench move --versions 1500000 --connections 2048 --rate 50000 --baseline 6s --move-limit 14s --sample 0.01
```

| Each of three runs | Rebalance, thousands a second | PUT p99 in ms: no move | during it | Servers' cores: no move; during it |
|---|---|---|---|---|
| f5cd6ea | 15.7, 17.4, 16.5 | 24.1, 13.8, 14.6 | 23.6, 20.2, 24.3 | 15.5 to 17.0; 18.7 to 19.8 |
| a5cfc29d | 48.7, 47.7, 45.5 | 17.9, 16.6, 17.7 | 26.6, 31.2, 45.1 | 18.8 to 19.4; 21.6 to 21.8 |

f5cd6ea reached the time limit, so only a5cfc29d has a decommission: 81.6, 91.8 and 90.7 thousand a second, at a p99 of 61, 56 and 69 ms. In the 6 s after it, p99 was still 51, 59 and 36. We did not trace that.
Those three runs hit our timeout after their summary, while they cleaned up.

**The rate is 2.9 times f5cd6ea's, and the p99 is worse.** We expected that a lower rate would buy the p99 back, and built 460883c2 with larger values of `unseenProcessorTime`, which is 32 ms. On another machine, with 1.2 million versions and a limit of 10 s:

| | Rebalance, thousands a second | PUT p99 in ms: no move | during it | Servers' cores: no move; during it |
|---|---|---|---|---|
| f5cd6ea | 14.8, 14.8, 14.4 | 16.6, 14.5, 14.0 | 39.9, 23.6, 23.3 | 15.3 to 16.7; 18.9 to 20.5 |
| 56 ms, the gate of four processors | 23.4, 24.6, 24.3 | 16.9, 17.2, 18.2 | 39.9, 32.8, 29.2 | 18.3 to 18.6; 21.6 to 21.8 |
| 150 ms | 7.7, 6.5, 7.2 | 18.9, 17.9, 17.2 | 34.8, 49.2, 26.6 | 18.3 to 18.9; 21.2 to 21.6 |

**That was wrong. From 7,000 to 47,000 versions a second, neither the p99 nor the cores change,** so the gate stays. In a move this short, they follow what does not depend on the gate: a third set's log and journals on the same SSD,
the clients' reads of their sources, and the first batches' bodies. We did not separate those. Both builds' p99 rises by a similar factor, 1.6 and 1.8 by the medians of the first table.
The difference is there before the move, where the servers use three more cores.

One pair of profiles, at 18,000 requests a second on 12 cores and in memory, puts most of that difference in two decisions:

| Samples in 8 s, of about 20,000 | f5cd6ea | 9b187fa0 |
|---|---|---|
| The HTTP connections' goroutines, without the handler: [the fast path is deleted](s3-http-layer.md#the-second-fast-path-is-deleted) | 1,240 | 2,550 |
| The handler: S3, authorization and the catalog's client | 3,440 | 4,070 |
| Appliers and flushes, with [a sixth voter](even-voters.md) | 2,270 | 2,850 |

The totals of that pair differ by only 3%, because the later build spent less on Raft, the links and the scheduler, probably through larger batches.
In the handler, no addition exceeds 1% of the servers' time. The largest are the upload's timer, the check of the client's socket, the check of a request's arguments, and write deadlines.
All together are about 3%, which is within the spread of the peak rates, so none was tuned.
