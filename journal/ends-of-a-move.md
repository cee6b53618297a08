# The start and the end of a move of large bodies

## Problem

On emulated hard disks, 86652148 reached 42 to 55% of the limit in a rebalance of 15 to 20 s, and 29 to 31% in a decommission.
On 80 machines, a rebalance of 822da7b7 did 90% of its work in 88 s and the rest in 30, after a transfer of a source's leadership.

## Method

A temporary patch logged each stream's steps, and switched variants between moves. One cluster repeated a cycle: add a pool, rebalance, decommission the oldest pool.
So the variants alternate, but the layout and the amount of data change from one cycle to the next.

| Shape | |
|---|---|
| Hard disks | `poolbench hdd move --zero-bodies` on a quiet machine with 32 cores: three pools of 12+4, and 300 requests a second. PUTs were 15% or 22% of those instead of 44%, so that the data grew less. Both audits were clean. |
| Links | The 80 machines at an eighth: five pools of 4+2, links of 333 Mbit/s, 18 streams instead of 48, and 400 small requests a second. A stream lasts as long as there. The machine was shared, and we discarded the cycles in which other work saturated it. |

## Hard disks: each change

MB/s of whole moves of 7 to 10 GB, in the order of their cycles. Later moves are larger, and so about 40 MB/s faster for each GB in a decommission.

| Variant | Rebalance | Decommission | Seconds after the last copy | Verdict |
|---|---|---|---|---|
| None of the following | 483, 524, 480 | 544, 660, 557 | 2.1 to 6.5 | |
| The archives are expedited at a walk's start and at each flow's end (cd76a486) | 532, 594, 591 | 702, 653, 818 | 0.3 to 1.6 | **Kept:** about 2.5 s for each move |
| Also: a new drive is classified by syncing a move's first writes (93e8ffa4) | 565, 614, 628 | | | **Removed** |
| Also: a source starts its flows' streams in proportion to their work (abf5a520) | | 674, 779, 775 | | **Removed:** within the noise |

The classification gained 5%, which is under a second, once for each new pool. But on 32 virtual machines it took SSDs for hard disks, because their syncs took over 2 ms.

Charging the runs that began before a disk was recognized (a0139a7f) is measured only in simulated time: a client's read waited 437 ms without it, and under 21 ms with it.

## Hard disks: 15 streams or 10

Moves of 13 to 17 GB, in the order 15, 10, 10, 15, 15, 10. With no move, p99 was 31 ms for a small PUT and 36 for a cold GET, but that reference followed a restart.

| | MB/s | Small PUT p99, ms | Cold GET p99 | MB for each seek of a target |
|---|---|---|---|---|
| Rebalance, 15 | 610, 621, 649 | 39, 27, 25 | 43, 35, 31 | 4.8 to 5.6 |
| Rebalance, 10 | 615, 617, 668 | 26, 25, 23 | 29, 30, 29 | 5.6 to 7.1 |
| Decommission, 15 | 811, 866, 958 | 41, 99, 40 | 34, 73, 44 | 3.4 to 4.3 |
| Decommission, 10 | 783, 863, 820 | 85, 32, 80 | 63, 38, 72 | 3.1 to 3.8 |

The host withheld 9% of the CPU time in the last decommission. In the shorter moves above, 10 streams gave 542, 532 and 594 MB/s against 532, 594 and 591, and 696, 695 and 761 against 674, 779 and 775.

**Chosen: 10.** Fifteen gain nothing in a rebalance, where they raise p99. In a decommission they gain about 4 to 7%, which is less than the runs differ, and their effect on p99 is within the noise here.
An [earlier alternation](loaded-hard-disks.md#the-streams-own-gain-and-their-cost) found 5 to 12%, at twice the p99.

## Hard disks: random bodies, and the slowest 1%

`poolbench hdd move --seed 1 --max-size 256MB`, one run each, with clean audits. The first run was also the first to touch that much of the machine's memory, so **the two rows do not compare the streams.**

| Streams | Rebalance; share of the limit | Decommission | Small PUT p99: before, in each move | Cold GET p99 | Cores busy at the peak |
|---|---|---|---|---|---|
| 15 | 547 MB/s; 59% | 603; 34% | 22, 148, 410 ms | 26, 80, 231 | 81%, 85% |
| 10 | 587; 64% | 791; 45% | 23, 45, 107 | 25, 39, 47 | 62%, 81% |

Neither is valid. In the first, the longest waits were in `member_append_body`: up to 468 and 862 ms, against 140 at a hard disk. Markers, which touch no hard disk, rose from 10 to 36 and 125 ms.
Nearly all of the slowest PUTs fell into the seconds with 77% or more of the cores busy. With zero bodies, a client's read took 24 to 32 ms at the disk at p99 in every variant.
So the slowest 1% wait for the cores and the SSD that 48 nodes and the emulator share. We did not separate those two.

## Links: the long tail

We expected a timeout of 30 s. There is none: a stream takes 15 to 45 s, and the tails were streams that started late.

| Cause | Change |
|---|---|
| A stream was bound to a worker at its dispatch, and then queued for one of that node's two slots. After a failed write, every worker with a stream had a penalty of 10 s, so all retries went to one or two nodes. One node got eight, and copied them for 50 s while the others idled. | With clients, a stream waits on its leader until the best worker has a free slot. |
| A new leader did not know the workers of its predecessor's streams. In one trace its last read range waited 10 s for such a worker, and then ran alone for 13. | It counts those streams against its workers and its limits. |
| It left whole extents for last, so their unread rest started only when all former streams had ended. | It leaves only the spans and slot groups that those streams read. |

Seconds that a move lost at its end, against its own steady rate. "Failure" cancels one flow's streams at half of its work, and "transfer" follows 70% of one source's work.

| | Rebalance | Decommission |
|---|---|---|
| Failure, before | 27.3, 29.3, 29.9 | 25.1, 31.7, 28.0 |
| Failure, after | 8.9†, 4.5‡, 3.0 | 20.0†, 7.7‡, 9.7 |
| Transfer, before | 10.5, 4.6, 7.7 | 6.4, 13.2 |
| Transfer, after | 6.3†, 4.8†, 4.5‡ | 12.9†, 6.4‡ |
| No fault | 4.7, 5.8, 3.9 | 2.6, 4.4, 2.9 |
| No fault, and the last batches take half of their share | 9.5, 4.2, 2.7 | 5.2, 2.5, 2.7 |

† A first version asked whether there were clients at each poll. One short gap between requests then released all waiting streams onto one node, which explains the 20.0 s.
‡ With the last row's variant, which gained nothing by itself and was not merged.

The gain after a failure is clear. **That after a transfer is within the noise,** and rests on the traces and on `TestNewLeaderCopiesTheRestOfAnExtentWhileTheEarlierStreamsRun`.
The run on 80 machines had no such trace, so we infer its cause from the symptom.

## What stands in the way

| Gap | Obstacle |
|---|---|
| Links, no fault: a rebalance reaches 93 to 94% of its steady rate, and a decommission 88 to 90% | The last streams cannot fill the links, since one worker sends a sixteenth of a set's rate. A decommission also loses 2 to 3 s while its streams start and fill their buffers. |
| Links, after a failure | The failed streams start again from their first byte, and penalized workers stay idle for 10 s. |
| Links, several sets on the same nodes | A leader counts only its own streams and its predecessor's, so those of other sets can still queue on a worker. |
| Hard disks, a rebalance | The target's disks are 91% busy, and seek once in 6 MB. |
| Hard disks, a decommission | No disk is full: 52 to 61% at the source, and 74 to 77% at the targets. The shared cores are at 60% with zero bodies and at 80% with random ones. |
