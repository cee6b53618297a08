# A hard disk that alternated between reads and cached writes

## The problem

Under clients, a target's emulated disks transferred 3 to 5.5 MB for each seek, although the write queue gave runs of 15 MB. We had blamed the number of streams.

In the [model at an eighth of the size](least-busy-shards.md#a-model-of-the-80-machines-on-one), with the emulator's disk in each process, one target disk was always 99% busy and the mean one 70 to 80%.
It was another disk every few seconds. Our first guess was the clients' hot objects. A trace of every request showed this instead, in MB:

```
write 16.0, read 0.3, write 0.3, read 0.3, write 0.3, read 0.3, write 0.3, ... read 21.7
```

The busiest disk made 60 seeks a second, and the median one 20.

## The cause

The [scheduler](drive-scheduler.md#write-caches) paces background writes by an estimate of the platter's rate, and raises that by 2% after each sync that does not wait for the cache.
With too high an estimate, megabytes are still cached when a read-back starts. Between two reads the disk has only those writes to do, so it seeks to one and back: two seeks for 250 KB.
That empties the cache, the next sync is fast, and the estimate rises again. The faster the disk, the worse it got.

## Options

`TestReadBackDoesNotAlternateWithCachedWrites`: seven streams and four client reads a second, in simulated time. Each cell has the share of the disk's time that the move transfers, and the clients' p99.

| | 100 MB/s | 157 MB/s | 250 MB/s |
|---|---|---|---|
| Before | 81%, 25 ms | 60%, 24 ms | 40%, 23 ms |
| Reads pause for 28 ms when one has taken two seeks | 85%, 23 ms | 81%, 21 ms | 71%, 21 ms |
| The write rate is at most the measured read rate | 88%, 17 ms | 86%, 15 ms | 82%, 15 ms |
| **Both** | 89%, 16 ms | 86%, 15 ms | 82%, 15 ms |

A sync before each read-back was rejected on paper: two more seeks, and clients wait for the flush. So were two reads in flight, which would hide the backlog until a sync, and double a client's wait.

In the model, with three pools, 300 requests a second and links of 3 Gbit/s, one run each and none audited:

| | Rebalance, MB/s | Decommission | A target's seeks a second in the rebalance |
|---|---|---|---|
| Before | 500 | 799 | 27 |
| The read rate | 603 | 878 | 18 |
| Both | 628 | 949 | 16 |

The pauses were unbounded in those runs. They are now limited to three after a write, for disks whose reads are always slow.
When a real disk writes from its cache depends on its firmware, and **no real disk was measured**. An estimate that follows the read rate costs nothing on one that waits longer.

## On the emulator

`poolbench hdd move --zero-bodies --max-size 1GiB --versions 80000 --seed 1 --catalog-dir /dev/shm` on an otherwise idle machine with 32 cores. **One run each,** with clean audits; the moves take 20 to 45 s.
The second commit also reads the least busy shards and has larger first batches, so these are not this change's own gains. Pairs are rebalance / decommission.

| Commit | Clients | Whole move, MB/s | Sustained | Target's MB for each seek | Target busy | Cold GET p99: before, during | Dry run; true seconds |
|---|---|---|---|---|---|---|---|
| 692912b0 | 300 a second | 468 / 680 | 580 / 845 | 3.5 / 3.0 | 66% / 55% | 30, 28 / 44 | 32; 43 / 29; 34 |
| 4f39d674 | the same | 534 / 724 | 633 / 877 | 6.7 / 3.9 | 68% / 55% | 27, 31 / 42 | 32; 38 / 26; 30 |
| 692912b0, on another such machine | none | 643 / 719 | 789 / 899 | 7.3 / 4.5 | 78% / 52% | | 28; 31 / 18; 28 |
| 4f39d674 | none | 662 / 948 | 826 / 1,124 | 10.3 / 7.6 | 78% / 65% | | 28; 30 / 18; 21 |

The seeks have fallen, and the rates rose less than in the model. **In a decommission no disk is full now:** the targets are busy 55 to 65% of the whole move, and the sources 44 to 47%.
We did not trace what its streams wait for. The candidates are their number, the 48 nodes' shared cores, and a write rate that is too low when the cores delay the reads that measure it.
