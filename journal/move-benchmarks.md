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

## Dense partitions and peak rates: f5cd6ea against 4353478d

Alternating, with fresh seeds, on a 32-core machine that ran nothing else. Each run was `serve list get put --duration 4s --versions 300000 --connections 2048`,
and the two commands for small versions. **Its host withheld 22% to 45% of the CPU time in the first three runs,** whose moves or audits then
reached my timeouts (*). It withheld 8% to 10% in the others. Pairs are rebalance / decommission.

| Run | Listed entries/s | GET/s | PUT/s | Idle, versions/s | Idle, CPU us | Loaded, versions/s | Worst p99 ratio |
|---|---|---|---|---|---|---|---|
| f5cd6ea * | 104,184 | 17,724 | 11,427 | 133,237 / none | 113 / none | 5,613 / 7,426 | overloaded |
| 4353478d * | 144,695 | 105,355 | 42,538 | 245,153 / 139,368 | 69 / 97 | 6,810 / 11,244 | overloaded |
| f5cd6ea * | 61,580 | 41,742 | 28,388 | 308,428 / 244,865 | 54 / 67 | 11,163 / 15,538 | overloaded |
| 4353478d | 203,202 | 148,537 | 89,938 | 265,650 / 198,034 | 59 / 76 | 13,048 / 17,415 | 1.84 / 2.11 |
| f5cd6ea | 213,078 | 142,914 | 97,774 | 245,134 / 191,319 | 68 / 78 | 12,936 / 15,171 | 1.84 / 1.76 |
| 4353478d | 207,926 | 143,417 | 95,905 | 265,740 / 183,859 | 61 / 75 | 13,149 / 15,001 | 2.51 / 1.05 |

One more idle run of f5cd6ea, with seed 1, gave 205,156 / 167,113 versions a second at 63 / 75 us. Both commits' sources read 15 bytes for each byte moved.

The moves and GETs show no cost of the fixes between these commits. PUTs were 2% and 8% slower, and listings 2% and 5%, but against one usable run of f5cd6ea,
so that is not established. Moves on hard disks were not compared.
