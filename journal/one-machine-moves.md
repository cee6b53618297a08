# Why a move on one machine is not valid

The target was `poolbench move --versions 8000000 --rate 50000 --connections 2048`, valid at 50,000 versions a second: 18 processes and the generator on 32 vCPUs and one SSD.
**No rate that we tried is valid there, down to 15,000 a second.**

## The full command

be38278, whose log admitted 280 records for each delay plus 8 ms. Two runs on an idle machine with no stolen time. The second was audited: no discrepancy in 14.6 million versions.
c9eed71 was not run again; it had moved 31,000 a second, with a PUT p99 of 40 to 53 ms in the decommission.

| | No move | Rebalance | Decommission |
|---|---|---|---|
| Versions a second | | 30,000 and 30,200 | 32,200 and 32,600 |
| PUT p99 in ms | 15 and 14 | 26 and 36 | **377 and 377** |
| That of the median second | 14 and 13 | 22 and 18 | 24 and 22 |
| That of the worst second | 60 and 33 | 116 and 270 | 614 and 705 |
| Log sync p99 | 2.3 and 2.0 | 5.6 and 6.1 | 21 and 21 |
| Discarded MiB a second | 36 and 49 | 172 and 172 | 232 and 224 |

**The decommission's stall is smaller than the 600 ms before, but it remains, and its cause is not traced.** The short runs below did not show it, and we wrongly took it for fixed.
These runs recorded discards only for whole phases. Two suspects:

- A drive frees its backlog at once when less than a tenth of its filesystem is available. This one reports 252 GB, but only about 90 can be used, so a run that stores 14.6 million versions may cross that limit.
- Each of the 18 drives and 15 catalogs has its own floor of ten steps a second, and a step took up to 20 ms at p99. Together they can fill the one device.

The next run should record discards, available space and the backlog for each second.

## Short runs

0.6 to 1.5 million versions, a reference of 4 or 5 s and moves of 11 to 30 s. The log's gate had a fixed rate unless stated. Each row is one run; three and a half more, whose host withheld 0.5 to 7 cores, had p99s of 42 to 137 ms and are left out.
The first five rows are from one machine, the others from another. The first row's reference includes the start of a tracer. All have [gradual freeing](freeing-space.md) of shards, and none has that of tables.

| Variant | Thousand versions a second | PUT p99 in ms: no move, rebalance, decommission | Log sync p99 |
|---|---|---|---|
| The gate as shipped, with a constant of 48 | 25, 36 | 30, 27, 26 | 3.7, 5.5, 5.9 |
| A constant of 128 | 28, 64 | 18, 26, 41 | 4.1, 5.7, 10 |
| `GOGC=1000` | 45, 47 | 15, 27, 34 | 2.8, 6.1, 8.1 |
| Logs, catalogs and journals in memory | 39, 45 | 11, 16, 23 | 0.1, 0.4, 0.6 |
| **Everything in memory** | 42, 46 | 12, 14, 19 | 0.1, 0.4, 0.1 |
| Background requests of 128 KiB | 40, 45 | 14, 25, 29 | 1.9, 5.1, 6.9 |
| No rewriting of extents, and no compaction in the draining catalog | 43, 41 | 13, 29, 25 | 1.9, 6.4, 5.6 |
| Both, and nothing freed | 39 | 14, 23 | 1.9, 4.5 |
| **A low rate** | 17, 15 | 13, 22, 21 | 1.7, 3.8, 4.9 |

## Where the slowest 1% of the short runs wait

**In the disk's one queue, during `raft_log_sync` and the journals' syncs.** A PUT needs one of each in turn. Some log's sync of over 4 ms overlapped 56 to 96% of the slowest 1% of PUTs in a move, and 7 to 49% of all.
The device serves one request at a time. A trace of the block layer divides its time:

| Share of the time | Small writes and flushes | Reads | Large writes | Discards |
|---|---|---|---|---|
| No move | 46 to 52% | 0 | 1 to 3% | 0 to 1% |
| A move at about 45,000 a second | 53 to 66% | 11 to 18% | 4 to 8% | 3 to 5% |

Much of that does not depend on the move's rate:

- The reference has two sets, and a rebalance starts a third. Its log and journals raise the disk's writes from 8,400 to 12,200 a second, for good.
- Before the move, every stored body is in the page cache. Moved bodies are written and verified past it, so clients then read them from the disk: 500 to 1,500 reads a second.
- The handoff holds the moving slots for 50 to 130 ms. That is up to half of the slowest PUTs of a short run, and much less in a long one.

**The second queue is the CPU's.** With everything in memory, the decommission still has a ratio of 1.6. The servers use 16 cores with no move and 19 to 21 with one, and some thread waits
for a core 32% and 40% of the time. A collection on a leader takes 10 to 16 ms, overlaps 2% of all PUTs, and 18 to 34% of the slowest. The memory limit sets their number, so `GOGC` changes little.

## Wrong guesses

- **The log's apply.** A leader applies 512 records in 0.9 ms, and 2.3 at p99. One of over 3 ms overlapped under a tenth of the slowest PUTs in most runs.
- **Large transfers, the rewriting of extents, and discards.** Without all three, a rebalance's ratio was still 1.65.

Not tried: turning off the kernel's read-ahead for shards, which is 8 MiB here, and leaving verified bodies in the page cache. The second would only help a store that fits into memory.
