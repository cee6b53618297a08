# What limits a decommission on emulated hard disks

## The problem

On 4f39d674 a decommission sustained 60% of the roofline without clients and 50% with them, [with no disk full](write-cache-drift.md#on-the-emulator). Cold GET p99 rose 1.55 times.
Those moves took 21 and 30 s, and the busy shares were means over the whole move.

## Method

A temporary patch logged each stream's steps, each request's latency and every disk's counters twice a second, and could change the number of streams during a move.
The traces ran 12+4 on 12 cores of a shared machine, with slower disks. For those with clients, the patch also slowed the scheduler's constants, and the links had half their speed.
They stored everything in one pool and drained that into two new ones, which gives a longer move for the same load, but puts all cold reads on the source.

## The disks are full, except at both ends

Without clients, with disks three times slower, 14.5 GB from one of three pools took 42 s: 55% of the roofline.

| Seconds | Source busy | Targets busy | What happens |
|---|---|---|---|
| 0 to 4 | 82 to 97% | 13 to 60% | All streams read their first buffers. |
| 4 to 28 | 99%, falling to 26% | 92 to 100% | The targets transfer 83% of the time, and seek for the rest. |
| 28 to 36 | under 40% | one full, one idle | One target got 1.29 times the other's bytes, because cuts lie between slot groups. |
| 36 to 42 | idle | idle | The last imports, and then the removals, wait for the catalogs' archives. |

So a mean over a short move hid full disks. The ends cost a few seconds whatever the size, and the imbalance shrinks with it.

## With clients, ten streams are too few

A stream sends each stripe to 16 members, and waits for all. Workers are members too, and their own reads fill their links' budgets, so some member is always slow.
The formula assumed that a stream sends for two thirds of its time. It was 38%: 4.0 of 10.6 s.

One decommission with disks two times slower, in consecutive periods of 16 s:

| Variant | Targets busy | Their MB/s, written and read (of 79) | Source busy |
|---|---|---|---|
| 10 streams for each target | 76%, 75% | 48, 47 | 79% |
| 10, and a node's own streams hold at most two places in its link's queue | 90%, 83% | 60, 56 | 76% |
| 16 streams | 94%, 95% | 62, 62 | 66% |

The first period also had smaller batches and more clients on the source. In whole runs with 15 streams, the limit in the queue added nothing: 625 MB/s sustained without it, and 641 with it. It was dropped.
**Chosen: half as many streams again on hard disks with clients,** which is 15 at 3 Gbit/s and 7 at 10 Gbit/s.

## The clients wait for the machine's cores

In that decommission, a marker, which touches no hard disk, had a p90 of 3 ms before the move and of 12 to 29 ms in it. In a similar one the cores were 70 to 79% busy,
and a separate process that only slept woke 1.1 ms late at p90 and 4 to 5 ms at p99, against 0.1 and 2 before. A request needs tens of wake-ups.

| p50, p90, p99 in ms, disks two times slower | Cold GET | A client's read in the drive's scheduler | PUT up to 1 MiB |
|---|---|---|---|
| No move | 18, 27, 44 | 16, 27, 47 | 4, 8, 18 |
| 16 streams | 26, 50, 79 | 18, 30, 61 | 8, 28, 75 |
| The end: one or both targets still busy, but the source idle | 20, 30 | | 4, 10 |

A profile of the servers is flat: 15% copies, 12% AES, 7% checksums, 7% page faults and 28% system calls. We found nothing to remove that would change this.
The handoff also holds requests for 100 to 300 ms, which is 1% of a move of 20 s.

## Our own mistakes

- A load of 293 GB filled the tmpfs that all nodes shared as their SSD, since each sized its staging for all of it. The sets diverted their writes, and the run was void. `--ssd-size` now gives each node its own.
- Two further traces ran while other work saturated the same cores. We do not use them.
