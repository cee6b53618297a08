# Earlier figures of moves on emulated hard disks

These were in [Performance](../docs/performance.md) until [longer runs](loaded-hard-disks.md) replaced them.

## On emulated disks

`poolbench hdd move --zero-bodies --max-size 1GiB --versions 100000`, with `--catalog-dir` on a tmpfs, on an otherwise idle machine. Three pools hold 75 GB, and each move takes 20 to 50 s, so the start and the end weigh more
than in a real one. Each row is one run, on the code of commit 4608556d or, if marked ‡, of about 194ee46d. Pairs are the whole move, and the move without its first and last tenth. The target is 80%.

| No clients (`--rate 0`) | Rebalance, MB/s | Share | Decommission, MB/s | Share |
|---|---|---|---|---|
| One disk in each node ‡; the decommission with today's 7 streams | 781, 829 | 83%, 88% | 1,265, 1,474 | 67%, 78% |
| The same on 4f39d674, with 80,000 versions | 662, 826 | 70%, 88% | 948, 1,124 | 50%, 60% |
| Four disks, each four times slower ‡ | 681, 687 | 72%, 73% | 1,032, 1,194 | 55%, 63% |

On the same size and kind of machine as the second row, 692912b0 moved 643 and 719 MB/s, so the first two rows do not compare builds.
For disks of equal speed, four give 3.5 times the rate of one in a rebalance, and 3.6 times in a decommission with the 4 streams that both then had. The target is 3.5. Slow disks hide any limit of the links and CPUs.
In that run's load, 91 PUTs found the shared tmpfs full.

| 300 requests a second | Rebalance, MB/s | Share of the disk time that clients leave | Decommission, MB/s | Share | Cold GET p99 in ms: no move, rebalance, decommission | The same for PUTs up to 1 MiB |
|---|---|---|---|---|---|---|
| A link of 10 Gbit/s, two Go processors for each node ‡ | 661, 671 | 73%, 74% | 983, 1,124 | 57%, 65% | 24, 37, 61 | 16, 35, 54 |
| The same, while the host withheld 10% of the CPU time | 552, 665 | 61%, 73% | 735, 902 | 42%, 52% | 27, 47, 109 | 14, 47, 101 |
| 10 Gbit/s, four processors | 617, 715 | 67%, 78% | 852, 980 | 49%, 56% | 28, 32, 51 | 11, 19, 43 |
| 3 Gbit/s, two processors: the default here | 486, 567 | 53%, 62% | 741, 909 | 42%, 52% | 29, 33, 42 | 14, 24, 34 |
| The same on 4f39d674, with 80,000 versions | 534, 633 | 58%, 69% | 724, 877 | 41%, 50% | 27, 31, 42 | 16, 21, 38 |

**Under load, both moves miss 80%, and the decommission misses the cold GETs' limit of 1.25 times.** On 4f39d674 a target transfers 6.7 MB for each seek of a rebalance, and is busy 68% of the whole move.
In the decommission it is busy 55%, and [no disk is full](write-cache-drift.md#on-the-emulator).
The 48 nodes also share 32 cores, and a worker that fills its processors delays every PUT that stages a piece on it. The dry run was within 16% of these moves, except for one at 25%.

A node with 12 drives and a `cache-size` of 192 MiB peaked at 1,064 MiB of its documented 2,432, in moves of 10 GB on 4+2 without clients.

## A decommission with large slot groups

12+4, one disk in each node, no clients, with 41 GB of `archive` in the draining pool. One run each, with clean audits, on a host that withheld up to a third of the CPU time.
The [journal](read-by-position.md#large-bodies) has the command, and the temporary patch that placed the data.

| | Share of the roofline: whole, sustained (target 80%) | MB for each seek: source, target | Busy share: source, target |
|---|---|---|---|
| Into two pools, disks 2 times slower | 66%, 78% | 4.8, 5.5 | 62%, 79% |
| Into four pools, disks 3 times slower | 53%, 61% | 4.3, 3.6 | 67%, 46% |

## Projection for a pool of 400 TB

This is arithmetic, for pools of 16 nodes under load. No run behind it was valid.

| | Rebalance of 320 TB onto a fifth pool | Decommission of 400 TB |
|---|---|---|
| Links of 1 Gbit/s and any number of disks: the rates of 80 machines | 172 hours | 159 hours |
| Links of 10 Gbit/s or more and four disks in each node: 3.5 times the emulated disks' sustained 665 and 902 MB/s | 38 hours | 35 hours |
| The roofline of four disks in each node | 24 hours | 11 hours |

The pool's 525 million records need about 4,000 a second over 35 hours, so the bytes decide. To replace a pool, decommission it
directly: a rebalance first moves 320 TB more.
