# What limits a move on emulated hard disks

## Problem

With 16 GB stored, a decommission reached 43% of its roofline, and under 300 requests a second its small PUTs had a p99 of 158 ms against 18. Neither was traced.

## Method

A temporary patch made the emulator log each request with its seek, and the nodes logged each stream's reads and writes. Under load, `poolbench watch` sampled the queues, and a separate
process measured how late a sleep of 5 ms ended and how long a sync of 4 KiB took on the SSD. All runs used `poolbench hdd move --seed 1 --versions 20000`. Rates and latencies are from
an otherwise idle 32-core machine. Counts marked "busy" are from a shared one, whose timings were useless.

## The decommission without clients: 6.5 s for 5.5 GB, where the roofline needs 2.9

| Cause | Evidence | What we did |
|---|---|---|
| The targets idled for the first 2 s | 24 streams asked for 3 GB at once. Each source disk queued them in another order, so no buffer was complete until the queues were empty. | One read at a time for each stream, and streams start by the queue of the leader's disk |
| The source read 2 MB for each seek | 185 seeks for each disk. Buffers of 64 MiB ended within the 7 MB that are contiguous, and multipart bodies were read part by part. | Reads end where writes ended, and a batch is copied in the source's order |
| The targets sought a fifth of their busy time | Each extent costs a seek for each run of writes, one for the filesystem's log, and one for the read-back. The kernel split each request of 1 MB, and the halves arrived in either order. | Fewer streams, longer and equal batches, requests of 500 KB |
| The control group leaves the draining pool | About 35 commits in the first 1.5 s, each with two seeks on a voter's disk. A stripe waits for its slowest disk. | Nothing. The control log is on the drives, and the cost is once for each run. |
| The run ended 0.3 to 1.4 s after its walk | It waited for the deletion of files. | Fixed in the walk |

The CPU is not the limit: the nodes used 10 of 32 cores, at 11 ms for each MB. On the busy machine a quarter of that was page faults, because a short run gives each node its first batch.
TCP and disk system calls took 20%, wake-ups 8%, AES 12%, copies 7% and checksums 4%.

| Change, each on top of the last | Source seeks for each disk | Target write seeks, rebalance | MB/s, one run each |
|---|---|---|---|
| Before | 185; busy 187 | 69; busy 75 | 618, 848 |
| Aligned reads | busy 163 | busy 78 | |
| Source order, equal batches, streams started at a fixed pace, no wait for longer runs | busy 159 | busy 92 | |
| That wait only while the drive is busy or has clients; requests of 500 KB | 147 | 74 | 642, 866 |
| 6 streams for each target instead of 12, and batches from 288 MB instead of 144 | 123 | 56 | 678, 907 |

We chose 8 streams, because six fill a target only from nodes that copy 160 MB/s. The fixed pace was then replaced by the leader's queue, since clients and staging halve a source's rate; that was not measured by itself.

## Under 300 requests a second

- **The source's disks limit the first half of a decommission.** They are 80 to 90% busy for 6 s. The handoff makes staging write its tails there, ahead of the move, which then reads them back.
  On the busy machine their queues differed from 0.3 to 3.9 s, so the leader's disk understates the slowest.
- **The second half is the latency of one stream.** A paced stream copied 30 to 44 MB/s and took about 4 s, and the whole move was a single wave of 48 streams. A longer move overlaps its waves.
- **The target's disks limit a rebalance** from its third second.
- **Slow PUTs wait in `member_append_body`,** for the syncs of up to 16 journals on the one SSD that 48 nodes share: its p99 went from 26 ms to 76 to 126. The queue is outside the nodes. The separate
  process's sync went from 3.5 to 12 to 19 ms at p99, and its sleep's lateness from 0.4 to 2.3 to 3.3 ms, at 16 of 32 cores. Go's run queue stayed at 1.1 to 1.4 ms. In an earlier pair of runs, catalogs in memory
  lowered the decommission's p99 only from 46 to 34 ms, but from 19 to 8 with no move. So the wake-ups matter too; we did not separate the two further.
- **Slow GETs** came in the same seconds as slow PUTs. The disk itself adds at least 3.5 ms, and a flaw in the scheduler could add 50 to 150: see [drive-scheduler](drive-scheduler.md).

## Results

Medians and ranges of three alternating runs, with the tracing on for both builds. All 12 audits were clean. The loaded runs are of 3437233 with the gates' faster start, and the others of c610234.

| | c9eed71 | After | Target |
|---|---|---|---|
| No clients: rebalance, MB/s | 620 (615 to 650) | 697 (657 to 705) | 700 |
| Decommission | 759 (743 to 788) | 931 (900 to 996) | 1,400 |
| Seeks of a source disk for the decommission's large reads | 180 | 135 | |
| 300 requests a second: rebalance | 586 (584 to 606) | 542 (506 to 546) | 520 |
| Decommission | 633 (523 to 639) | 604 (555 to 669) | 1,040 |
| GET up to 1 MiB, p99 in ms: no move, rebalance, decommission | 25, 67, 73 | 23, 52, 52 | 1.25 times |
| Its maximum | 190 to 274 | 93 to 112 | 250 |
| PUT up to 1 MiB, p99 | 18, 137, 158 | 17, 61, 120 | |

At this size the targets' disks are busy for about 3.8 s of a decommission, seeks included, which alone limits it to about 1,450 MB/s. They still run at about half their rate for the first 2 s. We have
no figure for 30 GB: the one run exceeded its timeout. On another machine, one earlier run under load had p99s of 35 and 46 ms for PUTs, and 40 and 35 for GETs. We do not know whether the machine or later commits explain that.

## What failed, or was not built

- **Four Go processors for each node instead of two** changed nothing: PUT p99 49 and 133 ms. An earlier trial of a higher minimum proved nothing, because a local cluster of 48 caps each node at two.
- **Paced batches from 72 MB instead of 144,** for a shorter tail: 499 and 614 MB/s against 546 and 604. The seeks of 95 extents cost what the tail gained.
- **Writing a target's queue at once, always** took its write seeks in a decommission from about 40 to 90 (busy), and delayed the read-backs.
- **12 paced streams for each target on hard disks instead of 24** should lengthen the target's writes: c9eed71 has 12, and 64 to 100 write seeks in a loaded rebalance against 104 to 126. It is not merged, because its one run exceeded
  its timeout without a result, while the host withheld CPU time.
- **Reusing the latest worker** would save most page faults. Rejected on paper: the walks of several sets would keep choosing the same nodes.
- **Huge pages for buffers** would too. Rejected on paper: a fault may then compact memory, on a machine that is full of page cache, and a long move amortizes the faults.
- **Reading around the slowest source disks by parity** would even out their queues. It is the next step, with a control log on the SSD.
