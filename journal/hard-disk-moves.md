# Moves on hard disks

## Problem

On three pools of 16 emulated hard disks with 12+4, release 0.1.0 rebalanced at 23% of the roofline and decommissioned at 10%, with 13 seeks
for each MB. Under 300 requests a second its throttle sat at the floor. A disk transfers 1 MiB in the time of one seek, so 75% of
the roofline needs runs of about 8 MiB on every disk of the narrow side, and no idle disk.

## Where the long runs come from

A stripe gives each drive one cell of 2 MB.

| Option | Verdict |
|---|---|
| The worker sends 8 MiB to each drive at once. | Rejected on paper: 450 MiB of buffers for each stream, and each stripe still waits for the busiest of 16 disks. |
| Buffered writes, flushed by the kernel. | Rejected on paper: 4 ms of CPU for each MiB instead of 0.6, and the drive's scheduler would not control the flush. |
| Ship whole shard files from drive to drive. | Not built again; see below. |
| Each target drive queues writes in memory, and writes the file with the most bytes in one run. | Chosen. |

The queue tunes itself: it fills only when the disk is the limit, and a run then has about 2/n of it for n streams. It also lets the
16 disks drift apart by 64 MiB. A write is acknowledged early only if it promises nothing; the last one syncs, and the read-back follows. The price
is that a stream cannot continue in a new extent after a drive fails, so its batch is copied again.

Shipping would halve the CPU time, and needs no large buffers. But it reads the source's parity, which lowers the roofline of a
decommission into four pools from 2,516 to 1,887 MB/s, and it copies garbage. Repacking would still be needed for divided slot
groups, other codes and the extents of 0.1.0. See also [archive-moves](archive-moves.md).

## The throttle

It summed the latency of all operations, so it reacted to disks that their own scheduler now divides. At 300 requests a second a step
also has 1.5 slow requests, and the baseline's p99 rests on nine: the rate was a random walk from its start of 64 MiB/s.

- It ignores operations that read bodies, unless there are hardly any others.
- It decides on 1,000 requests, or earlier if they are clearly too slow, and allows for the sampling error of the baseline.
  Our first version forgave two standard deviations of every sample. That is 30% at 10,000 requests a second, and the queue model of the unit test
  reached a ratio of 1.30. The sample's noise averages out in the integrator; only the baseline's does not.
- Below 2,000 requests a second it starts without a limit.
- "There are clients" no longer means "the rate is limited". Our first version decided that on each node, where the last two requests of a
  load counted as clients for 40 s. The rewrite of a divided slot group was paced meanwhile, and took 18 s for 340 MB.
- Deletes by ID pay a round trip to the source at any rate, and held a busy cluster at the floor. The first calibration now comes after 4 s, and keeps the old baseline of PUT.

That was not enough. On 80 machines with capped disks and 10,000 requests a second, a rebalance moved 357 MB/s and a decommission 199 MB/s.
The decommission was throttled for 172 s of 194, with disks below 25% and ordinary nodes at 10 to 20% of their CPUs. Only the five leaders
were busy, and p99 stayed high after the move. Client latency cannot say which resource is short. So where the catalogs have their own device,
bodies now have a second rate that follows the round trips to the nodes, at the 90th percentile so that a few leaders do not count. Without
such a device the bodies share a queue with the log's syncs, which no round trip shows, and they stay under the latency loop.

## Measurements

`poolbench hdd move --seed 1` on 32 cores, one run of each. The queue, the staging layout and the scheduler arrived together, so their gains are not separated.

| Build | Stored | Clients | Rebalance, MB/s | While copying | Decommission, MB/s | While copying |
|---|---|---|---|---|---|---|
| 9a92114 | 22 GB | none | 449 | 686 | 850 | 895 |
| 9a92114 | 18 GB | 300 a second | 338 | 440 | 350 | 370 |
| With the rate of streams | 22 GB | none | 476 | 662 | 729 | 797 |
| The same, all keys in 8 of the 64 partitions | 22 GB | none | 482 | 718 | 784 | 862 |
| With the rate of streams | 16 GB | 300 a second | 350 | 621 | 485 | 514 |

The rooflines are 944 and 1,887 MB/s. The host withheld CPU time during the last three rows, and a move of 7 GB lasts only 9 to 17 s.

- **The rebalance** kept its target's disks 85 to 90% busy while it copied, and then spent 4 to 5 s rewriting a third of the moved bytes on its sources.
  We blamed extents with little garbage, and excluded those with under a quarter; the rewrites stayed. The likelier cause is that at this
  size the planner moves single heavy slots, whose multipart bodies share extents with slots that stay. A source that is under half
  full now leaves all rewrites to ordinary compaction, and does not wait for the grace period of its last drops. That was not measured.
- **The decommission** needs about 3 s to fill its pipeline, and then ran at about 1,200 MB/s or more, by the rates in its status. Its busiest source disk was 60 to 77% busy over the
  whole run. The source read about 1.5 MB for each seek instead of 5: we assume short extents and cold inodes, but eight times fuller ranges did not change it.
- **Latency** misses the limit of 1.25 times. The p99 of small writes was 5 to 11 times that with no move, and that of small reads 1.9 to 2.5. Second by second, the
  writes' p99 went from 20 ms to 170 or 220 at the handoff, to 30 to 45 in most seconds of the rebalance, and to 65 to 300 while the decommission started. Their median rose from 6 ms to 8 and 13. They touch
  no hard disk, so the queue is in the CPUs or the one SSD that 48 nodes share; we did not trace which. Raising the least number of Go processors from 3 to 16, in alternating
  intervals of one run on a busy machine, was inconclusive.
- **The remaining time** was within 10% at a fixed rate in simulated time, and 35 s against 34 on real processes after a pause. In these short runs it ignores the final rewrites, and is
  too long until the pipeline is full.
- The control log is on the drives, and five progress entries a second kept its voters' disks 15% busier than the others. There is now one a second, which did not end that.
