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
**Chosen: half as many streams again on hard disks with clients,** which is 15 at 3 Gbit/s and 7 at 10 Gbit/s. [A later alternation](ends-of-a-move.md#hard-disks-15-streams-or-10) undid that.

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

## At full speed, on a quiet machine with 32 cores

### The streams' own gain, and their cost

The patched build drained 87 GB from one pool into two under 100 requests a second, and changed the number of streams every 14 s. The first 4 s of each period are left out, and so is the move's end. The audit was clean.

| Period | Streams | Each target disk: written, read, in MB/s | Targets busy | Source: MB/s, busy | Cold GET p99, ms | The read at the disk, p99 | Small PUT p99 |
|---|---|---|---|---|---|---|---|
| After the move | | | | | 26 | 27 | 15 |
| 1 | 10 | 56, 45 | 72% | 86, 79% | 42 | 26 | 46 |
| 2 | 15 | 62, 57 | 84% | 101, 90% | 75 | 25 | 89 |
| 3 | 10 | 55, 68 | 87% | 85, 74% | 53 | 21 | 71 |
| 4 | 15 | 62, 53 | 84% | 98, 85% | 117 | 26 | 124 |

Fifteen streams write 12% more, but transfer only 5% more with the read-backs, which lag into the next period. The true gain lies between the two, from two periods each.
**They also double the clients' p99 on this machine,** whose cores were 73 to 80% busy. The time at the disk does not change, so we kept them for nodes with cores of their own. That is an inference:
no such cluster has run them. Neither number holds the p99 limit here. The rebalance has no alternation.

### The long run

[Performance](../docs/performance.md#on-emulated-disks) has the run of 41adc79b. Against 4f39d674's short run, the sustained shares rose from 69% and 50% to 81% and 70%, and the cold GETs' ratios from 1.14 and 1.55 to 1.38 and 3.4.
The length of the moves, the streams and the nodes' SSDs all differ between the two. The decommission took 94 s, short of two minutes, because loading its 284 GB took five minutes.

### Memory and random bodies

Both are `poolbench hdd move --seed 1` on 9cc8d3a4, with the catalogs on one tmpfs, and one run each.

| Further flags | Result |
|---|---|
| `--zero-bodies --max-size 1GiB --rate 100 --drives 12 --disk-gib 4 --pools 1 --no-rebalance --slowdown 8 --versions 40000 --baseline 0` | A node peaked at 1,848 MiB while 33 GB moved. The audit was clean. The targets were busy 62%, so their queues may not all have been full at once. |
| `--max-size 256MB --versions 14000 --baseline 2s --sample 1` | Random bodies: 18,868 read back after both moves, with no discrepancy. The moves took 13.4 and 15.5 s, and their dry runs said 10 and 11. |

## What stands in the way

| Gap | Obstacle |
|---|---|
| The decommission's rate under clients | The source is 74 to 90% busy and the targets 72 to 87%, so each waits for the other at times. More streams would fill them, but the shared cores are nearly full too. |
| The clients' p99 | 12 ms of CPU time for each MB, on cores that all nodes share. |
| A whole move's share | The first reads, the last streams and two waits for the archive: 2 s of that rebalance, and 13 s of that decommission. |

Two runs are missing: a long one without clients, and one with so few nodes that most cores stay idle. The second would show whether p99 holds where each node has its own cores.

## Our own mistakes

- A load of 293 GB filled the tmpfs that all nodes shared as their SSD, since each sized its staging for all of it. The sets diverted their writes, and the run was void. `--ssd-size` now gives each node its own.
- Two further traces ran while other work saturated the same cores. We do not use them.
