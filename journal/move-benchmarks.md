# Benchmarks that can tell whether a move got faster

## The problem

The hard-disk moves lasted 6 to 15 s, so they measured their start and end. The small-version benchmark was the best case: one batch
covered a whole partition. Nothing ran at the size of one real partition, 33 million records.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Two minutes of moving need 150 GB or more | Slow the disks; store zeros sparsely | Both. Slow disks alone hide the link's floor of 32 MiB/s, which limits the loaded run. |
| Dense partitions | Mask the hash in the server; choose keys | Choose keys, which works with every build. The hash key comes from a drive, and the bucket's ID from three `object inspect` calls. |
| Loading one full partition | Synthetic records from a node in the test; S3 | S3. It is slower, but gives real extents and needs no matching build. |
| Cold GETs | Evict all the time; count first reads only | First reads. Eviction would disturb the move that is measured. |
| The disk time that clients leave | The quiet minutes on each side; the time before the move, divided by a model | The model. The quiet minutes contain the move's compactions. |

The check with a known answer: under `--throttle 20MB/s`, 812 MB moved at 19.6 MB/s (19.7 sustained), with 1.00 source reads for each byte.

## Wrong guesses

- **The sustained rate between 10% and 90% of the bytes** gave 138% of the roofline in an interrupted run. Bytes count when their batch ends, and the
  first batches end together. It now leaves out tenths of the time. The sustained rates of the first runs below are recomputed from their tables of tenths.
- **Evicting the page cache once** hid the cliff. A partition of one million versions moved at 95,000 a second, although the source read 27.6
  bytes for each. With an eviction each second, 3.3 million moved at 2,900.
- **The peak memory** was the load's, about 840 MiB whatever the move did. Cold runs on hard disks now restart the nodes first. `move` on SSDs still has that floor.
- **Two runs at once** filled the 80 GB SSD with their staging, and 1,443 PUTs of their loads got 507. Storing is also slower than I expected: 393 MB/s for one run alone.
- **The status's progress** would show work within a batch, I thought. At 33 million records it stayed at 0.0%.

## Runs of f5cd6ea on hard disks

On an otherwise idle 32-core machine, with seed 1. Three runs of each were planned, and there was time for one.

| Run | Rebalance | Decommission | Notes |
|---|---|---|---|
| One disk, 300 requests a second, 148 GB | 415 MB/s in 120 s | 569 MB/s in 97 s | Clean audit. The rebalance sits at the link's floor of about 400 MB/s. |
| One disk 8 times slower, no clients, 64,000 versions | 83 MB/s in 198 s | 146 MB/s in 113 s | Beside the next run's load; 514 PUTs of its own load got 507. |
| Four disks 8 times slower, no clients, 189 GB | 243 MB/s over the first 38 s; targets 91% busy | not reached | The load took 741 s, and the run was interrupted at 840 s. |

## The cache

The tables of one voter with 33,003,284 entries have 68.5 MB of index blocks, 13.8 MB of filters and 2.35 GB of data. The two others agree within 1%.
For 300 million records that is 713 MiB, against a default of 192. The documented memory exceeds the garbage collector's limit by only 128 MiB, so the default stays.
The indexes are five sixths of it, so larger data blocks would be the first thing to try. I measured sizes, not the latency with a cache that is too small.
