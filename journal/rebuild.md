# Rebuilding a drive

## The problem

An empty drive should fill at 60% of its sequential write rate. On the emulated hard disks of `BenchmarkRebuild` (150 operations and
150 MiB, or 157 MB, a second; a sync counts as three operations), 4+2 reached 61% and 12+4 only 28%.

With 12+4 a 64 MiB extent has shards of 5.6 MB. Writing one takes 36 ms, syncing it 20 ms, and syncing its directory another 20 ms.
That allows 47%. With one sync per file the roofline is 64%; with 4+2 it is 84%.

## Changes

Each row removes one change from commit 58ef905. 12+4, 160 extents on tmpfs, one run each; the first row is three runs of 240.

| | MB/s | CPU per MB rebuilt |
|---|---|---|
| All changes | 95.3 (60.6%) | 52 ms |
| Without one directory sync for all files created before it | 72.9 | 57 ms |
| With 1 MiB reads and writes, not 2 MiB | 91.1 | 57 ms |
| With 8 concurrent repairs, not 16 | 92.8 | 53 ms |
| Reading all 15 shards and encoding all 16, not reading 12 and computing one | 93.7 | 80 ms |

The target drive is now busy 99% of the time. Smaller extents rebuild more slowly, because each costs a sync: 16 MiB extents would get about 30%.

The emulation changed too. It charged a disk operation for every call, so also for each 32-byte access to the new table of synced
prefixes, which stays in the page cache. Those accesses are now free, and the table's syncs are still charged. That changed 80 to 82 MB/s.

Wrong guesses and rejected options:

- I expected the sources to be the limit, since all 15 read everything. They were not; reading fewer only saves CPU and network.
- I blamed a convoy behind the shared directory sync, and moved that sync before the file's. It gained 2%. The larger loss, 7%, was that the
  first 16 repairs each synced the table.
- The drive's queue of large transfers, added later for moves, serves one 1 MiB request at a time. It cut the rebuild to 80 MB/s (one run), so a rebuild's
  writes bypass it: 94.3 to 95.9 MB/s at 4d115e1. On a device that divides a 2 MiB write into three requests and limits their rate, expect less.
- `syncfs` for a batch of files would lift the roofline to about 95%. I did not build it: it also flushes the catalog, and I could not
  establish that every filesystem flushes the disk's cache for it after a pure overwrite.

## Pacing

Rebuilds used to run a third of the time whenever a set had over 100 requests a second, whatever they did to those requests. They now use
the [throttle's](throttle.md) controller. Each set's leader has its own instance, because sharing the run's would let `migration throttle` slow a
repair. It samples at most 24 nodes, and only while a repair wants more than the floor. The members that do the work ask the leader for credit
after each window.

`poolbench serve steady rebuild rebuild-steady --pools 1 --rate 5000 --large-objects 100`, tmpfs, 16 cores, one run:

| | Rebuild | Clients' p99 |
|---|---|---|
| No rebuild | | 6.9 ms |
| No clients | 394 MB/s | |
| Both | 76 MB/s | 7.7 ms |

The rates count from the node's restart. Under load the first 5 s run at the floor, to measure a baseline. The old duty cycle was not measured this way.

## With large extents and a scheduler

The drives' [schedulers](drive-scheduler.md) replaced the controller on hard disks; it remains for SSDs with clients. Three changes followed:

- Each source reads 8 MB at a time, and the target writes 16 MB. One step of 12+4 then holds 112 MB, so each of the set's nodes runs one.
- A node repairs up to 256 neighbouring extents or 64 MiB of shards, and commits them together. After the first sync the others find the journal flushed.
- The queue holds every extent, in bitmaps keyed by their state. It used to hold 65,536, and ordered only those.

`poolbench hdd serve rebuild --pools 1`, 12+4. The first three rows ran on a busy machine, where only the seeks are reliable.

| | Stored | MiB for each seek, all disks | Sustained MB/s |
|---|---|---|---|
| Shard files of about 500 KB in four fragments each (`--no-ssd`) | 3 GB | 0.14 | 17 to 22 |
| Staged bodies; transfers of 2 MB until the drives say that they are hard disks | 6 GB | 2.4 | not measured |
| Large transfers from the start; mean shard 4.5 MB | 8 GB | 2.0 to 2.4 | 73 to 108 |
| The same, on a quiet machine | 18 GB | 3.1 | 129 (82%) |
| With 150 requests a second | 18 GB | 1.4 | 102 (65%) |

I did not measure the changes one by one. In the quiet run the target was busy for 10.5 s, which is 137 MB/s, and the sources about as long.
The sources seek more than once for each read because their files had 2 to 7 fragments.

Small files stay slow. I expected reading them in ID order to be nearly sequential. On one such disk, 340 files had 1,332 fragments: ID order takes
1,213 seeks, and physical order 25. Reading 12 drives in their different physical orders needs whole drives' worth of buffers, so I left those
files to compaction.

## Inventories

A restart or a new leader opened every shard file on every drive: 12 s for a million, warm.

| Option | Why not, or why |
|---|---|
| List names and prefixes only | About 10 seeks for each 4,096 extents: seconds at 500,000 extents, but still proportional to what is stored. It is now the background pass. |
| A watermark: "complete up to this ID" | Shared extents stay open for a day, and one unrecoverable extent would hold it down for good. |
| A record in the catalog | A rolled-back drive would keep the claim and lose the files. |
| Verified pages, stored on the drive (chosen) | The claim and the files are lost together. |

The price is that an old file which was deleted from outside is found after the drive counts as complete, not before.

A new leader also closed every open extent, since it could not tell which drives had restarted. Each drive now remembers the next extent ID as of
its first inventory, so only a real restart closes them.
