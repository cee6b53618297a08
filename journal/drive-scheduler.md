# One scheduler for each drive

## The problem

Background work was paced by a cluster-wide loop on client latency. On hard disks that loop sat at its floor, and the work that it let
through reached a disk as interleaved transfers of 1 to 2 MB, each with a seek. A drive's queue, in contrast, is known locally and at once.

## Design

A request's class travels in its context and in the extent protocol. On a hard disk one background run has the disk at a time, and pauses
between transfers of 1 MB while a client is there. Shares are credits, which a class earns only while it has work.

The figures come from the tests in `drive`, on a modelled disk in simulated time (7 ms a seek, 150 MB/s, 16 MB runs).

| Load | Result |
|---|---|
| 8 streams | over 93% of the sequential rate; interleaving single transfers would give 49% |
| The same, with 20 client reads a second | over 65%; the clients' p99 rises by at most one transfer and its seek |
| 200 client reads a second, more than the disk serves | each class gets its share of the time, within a tenth |
| A device that answers in 100 µs | nothing ever waits |

## What failed

- **A guaranteed run that only ignores the clients.** Behind a queue of client requests it gets one transfer for each pass of that queue.
  New clients must wait too, and at most 32 may be inside the disk, or draining them takes longer than the slice.
- **Counting a run's time from its start.** The 220 ms in which the clients drained ended the slice before it began: a share of 70% got 1%.
  Only the time in which a class has the disk to itself counts.
- **The kernel's `rotational` flag** was never tried: it describes neither a virtual disk nor one with a rate limit. The scheduler measures.
- **Latency divided by the number of runs in progress** as that measure. The first client of a batch of 32 seemed to take 0.2 ms, so a saturated
  disk passed for an SSD and shares halved. The time since the previous completion is exact for one actuator.
- **Measuring every read.** A sequential read comes from the disk's read-ahead whenever the reader is late. On a busy machine a rebuild's sources
  could so pass for SSDs. Reads that continue the previous one are now ignored, and so are syncs with nothing to write, and all writes.

## Write caches

A disk acknowledges writes from its cache. By the emulator's model, once 64 MiB are cached or a flush comes, a read waits for all of them: 430 ms.
A sync after every few MiB would bound that for two more seeks each. Instead the scheduler estimates when the cache will be empty, and
keeps background writes one transfer ahead of the platter. The duration of each sync corrects the estimated rate. I did not measure the alternative.

## Hung drives

A timeout on each operation would take an overloaded disk for a hung one. The watchdog instead asks whether any slow operation has *ended* in the
last 8 s, which also ignores the reads that the page cache keeps serving. It counts ticks, not time, so a paused process does not wake to hung
drives. Removing a file that does not exist finds a frozen filesystem at no disk cost. Pebble's file lock blocks on a frozen filesystem while it
holds a process-wide mutex, so that probe also comes first when a drive is opened.

Failing the drive and reopening it would have been less code. A stall of a whole machine would then restart every replica on it, so a hang is a state that ends.

## Credit against clients

Each class had one credit, which it earned while it waited for anything and spent against everyone. So a class that had waited only for another background class then kept the clients
waiting for 50 to 150 ms. That happens on every source of a move under load, where the handoff makes staging write its tails. On the modelled disk, with staging, a move, a compaction and five
reads a second, the reads' p99 was 81 ms, against 12 alone. A class's credit now only orders the background classes, and one more credit, for their sum, decides when clients wait. The p99 is then
within two seeks of that alone, and on a saturated disk each class still gets its share within 15%.

A second credit for each class, earned only while clients have the disk, was rejected on paper: with several classes on a saturated disk, each would get less than its share.

## The floor of a read's latency

A client waits for the seek and the transfer that are in progress. On the modelled disk, with four reads a second of an archive's sizes up to 1 MB (12,110 reads) beside runs of 8 MB:

| Background transfers | p50, ms | p99, ms | Background share of the sequential rate |
|---|---|---|---|
| None | 7.2 | 13.6 | |
| 500 KB | 9.7 | 18.8 | 84% |
| 250 KB, as used while a disk has clients | 8.5 | 17.1 | 83% |

So a move adds at least 3.5 ms to the p99, which is 1.26 times at the disk, and about 1.14 times for a whole GET on the emulator. Shorter transfers would not help: the rest is the seek.
