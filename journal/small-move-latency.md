# Where clients wait during a move of small versions

**On separate machines** the slowest 1% waited for the machines whose hosts withheld CPU time, with or without a move: see [cpu-steal](cpu-steal.md). The move itself
lengthens every round a little: see [log-admission](log-admission.md#on-separate-machines). This page is about one machine, where the ratio is worst.

## Method

Temporary builds logged every queue's waits, every sync, large write, flush, compaction and collection, and each client request: [small-move-latency.patch](small-move-latency.patch), for fec34cc5.
One run of each variant, on an idle 32-vCPU machine, all with clean audits:

```
poolbench move --versions 700000 --partitions 2 --connections 2048 --move-limit 14s --rate 25000 --baseline 4s
```

| p99 in ms: no move, rebalance, decommission | Thousand versions a second | PUT | Append a body | Commit | Log sync | Commit to reply |
|---|---|---|---|---|---|---|
| On the disk; the host withheld 4% | 20, 29 | 15.8, 45.3, 34.2 | 8.1, 24.1, 17.2 | 4.4, 9.8, 9.9 | 2.8, 5.7, 6.2 | 1.6, 2.1, 2.4 |
| On the disk, with all processors and `SCHED_IDLE` | 32, 45 | 9.7, 15.5, 19.7 | 5.3, 8.0, 10.6 | 2.9, 4.0, 5.6 | 1.7, 2.8, 4.1 | 0.9, 1.2, 1.7 |
| In memory | 32, 52 | 4.8, 9.7, 18.1 | 1.9, 4.7, 8.1 | 0.9, 1.5, 1.9 | 0.1 | 0.4, 0.7, 2.2 |
| with all processors, in place of the governor's choice | 34, 55 | 5.0, 9.0, 17.6 | 1.9, 4.0, 6.9 | 0.9, 1.4, 1.5 | 0.1 | 0.4, 0.7, 1.9 |
| and background threads at `SCHED_IDLE` | 33, 48 | 6.0, 8.5, 9.5 | 3.1, 4.1, 4.2 | 0.9, 1.3, 1.2 | 0.1 | 0.4, 0.6, 1.5 |
| all processors, `SCHED_NORMAL` and the default timer slack | 30, 45 | 5.6, 9.4, 10.2 | 2.3, 4.2, 4.4 | 1.0, 1.6, 1.6 | 0.2 to 0.3 | 0.6, 1.2, 2.0 |

The two decommissions with 18 ms each had one half second with a p99 near 30, and 7 to 12 ms in most others. So these single runs do not separate the last four rows.

## What the slowest 1% of PUTs overlapped

In percent: of those PUTs, and of all time.

| | Rebalance | Decommission |
|---|---|---|
| On the disk: some log's sync of over 4 ms | 35 to 76, and 7 to 29 | 69 to 92, and 10 to 22 |
| On the disk: a write of over 128 KiB | 21 to 37, and 17 | 67 to 84, and 14 to 17 |
| In memory: some node's collection, of 10 to 15 ms | 22 to 54, and 2 to 3 | 14 to 46, and 3 to 4 |
| In memory: a leader's apply of a background entry, over 3 ms | 0 to 1, and 0 | 3 to 19, and 0 to 1 |

- **The disk comes first.** Eighteen nodes sync on one device, as [before](one-machine-moves.md).
- **Collections come second.** A move doubles the servers' allocations, from 0.5 to 1.1 GB a second.
- **The first two to four seconds are the worst,** while bodies are copied ahead at the loopback link's rate. After them, the second row's rebalance had 11 to 14 ms in each half second.
- Not causes: the applier, source reads (2 to 4 ms at p99 on a quiet host) and lookups (under 0.5 ms). Flushes and compactions overlapped the slowest PUTs more often than all in about half of the moves, and less often in the others.

## A wrong guess

We expected most from running background work at `SCHED_IDLE`, which [an earlier study](throttle.md) had rejected untried. It lowered the median by 6 to 9% on one machine, and gained nothing
at equal rates on 32. It also needs a privilege to leave that class, and a starved thread delays every stop of the world. It is not in the product.
