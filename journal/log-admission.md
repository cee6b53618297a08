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

**The reference of 3 µs is the middle of an earlier range, 2 to 4, and no cluster has run this gate.** If four-core leaders take 2 µs, their sets admit half as much again as before,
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
