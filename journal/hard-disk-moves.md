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

- The rebalance kept its target's disks 88% busy while it copied. It then spent 5.4 s of 16.5 on its sources. The planner had moved single heavy
  slots, each of which left a little garbage in its group's extents, and rewriting those took 28% of the moved bytes. Extents with under a quarter of garbage now stay.
  Another 2 s was the grace period of the last drops, for which a source with ample space no longer waits.
- The control log is on the drives, and five progress entries a second kept its voters' disks 15% busier than the others. There is now one a second.
