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
