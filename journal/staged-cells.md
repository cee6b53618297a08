# Coding a part once

## Problem

Parts of 8 MiB reached 58% of the disks' rate, and took 15 ms of CPU for each MB against a stream's 6. A byte went to the packing member (1), to the journals (1.33),
back to that member unless it was cached (1), and to the disks (1.33).

A journal's piece is a twelfth of a MB, and a shard's cell is 2 MB of one body. No member had the bytes that its disk needed.

## Options

| Option | Transfers | Why not |
|---|---|---|
| A larger cache | 3.67 | A node already reaches 800 MiB. |
| A stripe for each part | 1.33 to 2.33 | Cells of 700 KB. A read of 1 MiB would take up to three seeks. |
| Data at its final member, with partial parity that those members add up | 3 | A part covers four cells, so its parity is as large as itself: twice the SSD writes. |
| **Stage a whole stripe as one fragment** | 2.33 | Chosen. The others were not built. |

Reed-Solomon works byte by byte, so piece i of a fragment that is exactly a stripe is the payload of cell i. The journal's format, its readers and repair needed no change.
One new request has a member copy cells from its journal to its shard.

A stripe needs three parts, so parts wait for each other. Only a body that has its predecessor's size waits, and a client that sends one part at a time loses three waits in eleven stripes.

| Longest wait, in staging times | Stripes staged as cells (two runs of 8.6 GB on a busy machine) |
|---|---|
| 1 | 58%, 58% |
| 2, chosen | 86%, 89% |
| 4 | 90%, 91% |

Every upload ends with one wait in vain, and the next one begins with a mixed stripe.

The price: while a stripe is staged, a read of any byte fetches a whole cell, and a degraded read twelve. Such stripes are therefore written 30 s after the last one. That read latency was not measured.

## Each change

`poolbench hdd serve multipart --pools 1 --size 17.2GB --catalog-dir /dev/shm` on an otherwise idle 32-vCPU machine. One run each, with waits of four staging times.
The two groups ran on different machines, and the second's host was busier.

| | Share of the disks' rate | MiB for each seek | Disks busy | ms of CPU for each MB |
|---|---|---|---|---|
| Cells and the lock, with the drives forced to count as hard disks (two runs) | 76%, 77% | 9.6 | 84% | 11.7 |
| Not forced, 34 GB | 77% | 9.0 | 85% | 11.7 |
| Not forced, and every write with the clients' priority | 81% | 8.8 | 90% | 11.5 |
| Forced, that priority, and a sync for every fourth write | 80% | 19.1 | 84% | 12.0 |
| Second group: a sync for every fourth write | 71% | 18.5 | 75% | 12.8 |
| Without cells | 59% | 18.5 | 62% | 17.2 |
| Without the lock | 73% | 5.1 | 87% | 11.8 |

- **The lock** runs a drive's writes of stripes one at a time. With cells alone, the first run had 2.7 MiB for each seek: writes of two classes alternated, and all did until the drive was recognized as a hard disk.
  It cuts the seeks to a third. That it raises the rate is not shown. A promoted write can wait for one background write, of up to 16 MB at the gate's floor.
- **The clients' priority for every write** gained four points, and was not kept: a bulk upload would then delay every read.
- **The first run on a fresh machine** gave 47% at 18 ms for each MB. I attribute that to its first use of the memory, and later runs touched the memory first.
- **Old cells were at first written after 10 s.** The tails of the first objects then trickled to the disks for up to 10 s after the last upload. That cost the 71% above about two seconds,
  and gave 43% in two further runs. With 30 s they fall outside this benchmark, which counts only the bytes that it has seen written. Its `sustained` rate does not depend on that.

## Result

Three alternating runs of 17.2 GB on the idle machine, both commits under the same `poolbench`.

| | c9eed71 | 44003e9 |
|---|---|---|
| `stream`, share of the disks' rate | 83.9%, 82.9%, 83.6% | 84.0%, 84.0%, 84.0% |
| `multipart`, until the last write | 48.8%, 46.2%, 49.2% | 71.6%, 77.7%, 78.1%: **short of 80%** |
| The same, sustained on one disk | 74.8%, 76.1%, 76.1% | 81.3%, 91.0%, 84.6% |
| The same, MB/s as acknowledged | 1,379, 1,349, 1,370 | 1,685, 1,919, 1,895 |
| ms of CPU for each MB | 17.3, 17.0, 16.9 | 12.3, 11.5, 11.3 |

The two better runs are limited by neither seeks (24 to 29 MiB for each) nor the intake. Their disks are busy for 81% of 11.2 s, and the last 2.2 s follow the last acknowledgement.
Part of the idle time is the start: an extent's first write is due after 85 MB. The rest is the pacing of background writes, by the experiment above in which the clients' priority
raised the busy time from 85% to 90%. I did not time the two separately. In the first run the intake was lower, and the host kept the processors waiting five times as long.

## Rebuild

`poolbench hdd serve rebuild --pools 1 --size 9GB --max-size 256MB --catalog-dir /dev/shm`, three alternating runs with the same three seeds.

| | Sustained MB/s | Seconds from the restart | Seeks |
|---|---|---|---|
| c9eed71 | 114, 97, 117 | 11.3, 11.3, 8.9 | 4,436, 5,888, 4,797 |
| cf86581 | 110, 106, 110 | 9.1, 10.8, 8.9 | 3,539, 3,697, 3,625 |

The medians differ by 3%, and c9eed71's own runs by 20%.
