# Moving an archive's mix of sizes

## Problem

The first walk reached 53% of one disk's roofline and 31% of the network's, and had never run on a real disk with a limit on
operations. Unless stated, a figure below is one run of `archive` on 18 processes with 4+2, in MB/s, as rebalance / decommission.

Per byte moved, the sources read 1, and the targets receive 1.5, write 1.5 and read 1.5 back. Six hard disks of 150 MiB/s
therefore take 314 MB/s (rebalance), and twelve take 629 MB/s (decommission).

"Seeking disks" are an uncommitted delay in `drive.File` on tmpfs: 150 MiB/s, plus 6.7 ms for each request that does not continue the
previous one, and three seeks per sync. Catalogs are exempt, as with `--catalog-dir`. Real disks add seek and transfer like this;
a cap of 150 operations and 150 MiB a second charges only the larger of the two.

## Three designs

Commit 8b3b498 has all three in the real walk, selected by `WALK_VARIANT`; 51ffead adds large I/Os to them; f8aa80f removes the losers.

- **Key order** (`key`): a batch is consecutive records; its bodies are read, checked and repacked.
- **Extent order** (the default): a batch is the records of consecutive extents; the same repacking.
- **Shipping** (`ship`): extent order, but an extent of 4 MiB or more that the batch covers to 85% goes shard by shard from drive to
  drive. We had believed that this cannot check the upload's CRC. It can: a CRC is linear, so each data drive returns its term of
  each body's CRC, and the terms add up. Other extents, and any failure, fall back to repacking.

| | Key order | Extent order | Shipping |
|---|---|---|---|
| Seeking disks, 18 GB in two partitions | 114 / 155 | 163 / 226 | 142 / 187 |
| One disk, cold, 37 GB | | 358 / 317 | 372 / 326 |
| CPU there, ms per MB | | 10.3 / 10.2 | 8.1 / 7.1 |
| Network bytes per byte there | | 2.5 / 2.6 | 2.0 / 1.7 |
| 18 machines, 33 GB | | 686 / 741 | 456 / 706 |

For the first row we masked the slot hash, so that a unit has dozens of batches, as in production. Key order has only 1 MiB I/Os
there, so that row compares designs and does not isolate the order.

Extent order with repacking stays. Shipping saves a quarter of the CPU, but CPU was never the limit. It reads and sends the source's
parity, and the source is the narrow side of a decommission. A slow source machine gates all of its set's shipments, whereas
repacking gives it fewer batches. It syncs once for each body of 8 to 64 MiB, keeps the small cells of uploads, copies dead bytes
and needs equal codes. The 3% on one disk is less than that disk varies.

Units whose mean record is below 64 KiB stay in key order: they need range deletes, and a sweep would scan for longer than it copies.

## Extent order without an index

An index by extent would add a write to every PUT. Instead a *sweep* scans the unit's partition and keeps the next 24 MiB of keys in
extent order: about 200,000 records, or 150 GB. With 2.1 billion versions a partition has 33 million records, so we estimate 15 to 30 s
of one core for each sweep, overlapped with another unit's copies. That size was not run.

## Each change

| Change | Where | Before | After |
|---|---|---|---|
| Extent order, huge bodies shared among nodes, batches that shrink towards the end (d710cab) | emulated cap | 220 / 387 | 229 / 404 |
| The same | seeking disks | 131 / 238 | 135 / 235 |
| I/Os of up to 4 MiB (51ffead) | seeking disks | 135 / 235 | 192 / 303 |
| Four streams per member instead of two (c0f18bd) | 18 machines, from 20% to 80% | 1,130 / 890 | 1,280 / 1,180 |
| Requests of 248 pages, together with four streams per member (eed17c4, c0f18bd) | real cap | 161 / 281 | 189 / 309 |
| Fewer streams while each is slow, and small first batches (416dffa) | real cap | 189 / 309 | 227 / 326 |
| All three of those | seeking disks | 192 / 303 | 158 / 206 |
| Smallest batch scaled with the data shards (5519c5f) | seeking disks, 12+4 | 290 / 424 | 268 / 406 |

The last two rows are losses, on a machine with a load average of 35 to 60; the last build gave 332 / 460 on quieter cores. With one
request at a time, the emulated disk idles during every late wake-up, which a real disk's cache should hide. We did not
isolate that, and chose by the real cap. A real hard disk should decide.

- **We blamed huge bodies for too much.** d710cab gains little in these runs: a unit is about one batch, so key order was already
  dense, and on hard disks a few streams keep all drives busy.
- **A source sent to one target at a time** once a unit was larger than the batches in flight. A target drive does three times the
  work of a source drive, so a production decommission would have run at a third of its source's rate. This was found by reading.
- **Large I/Os halved the rate under a real cap.** The kernel fills a bio with 256 pages, and virtio takes 254 in a request, so 4 MiB
  became eight requests; `dd bs=3968k` got 81 MB/s. The emulation had assumed four. A drive now issues consecutive requests of 248
  pages, for one large transfer at a time.
- **A slow log sync restarts the walk.** A leader whose sync takes 0.8 s hands over, the preferred leader returns 20 s later, and
  each change repeats the batches in flight. That cost 17 to 20% in two capped runs, and 7% with 416dffa. The slow sync
  came each time in the first seconds, when the seal closes all shared extents at once.
- **Streams are limited per target** (737dae0). By count, four sources of 16 nodes would have exceeded a hard disk's request timeouts.
- A throttled walk keeps 1 MiB I/Os, because a client's read waits for the transfer in progress.

## What stops it

CPU does not. A profile of the first walk was 27% system calls, 19% AES-GCM, 19% copies, 7% CRCs and 2% Reed-Solomon; a target
on the separate machines showed the same order. A move uses 3 to 4 of 32 cores, or 1.3 to 2.2 of each machine's 4.

| Case | Roofline | Reached | Evidence |
|---|---|---|---|
| One disk | 653 over 4 GiB, 456 over 20 GiB | 354 / 315 | Busy 96% of the time with 22 to 25 requests queued. It writes 400 to 550 MB/s once its burst is over, which allows 270 to 370. While the burst lasted, an earlier move drove it at 2.7 to 3.1 GB/s, its full rate. |
| Separate machines | 1,710 / 2,280 | 647 / 879 | The targets received 300 to 350 MB/s each while both sources sent, against 347 for the slowest with plain TCP. Every stripe waits for the slowest. One pool had 63% of the bytes, and then sent about 450 MB/s alone. |
| Real cap | 314 / 629 | 227 / 326 | The targets used 120 to 150 write operations a second, of about 550 KB, because syncs and the catalog's log count too. |
| Seeking disks, 12+4 | 943 / 1,887 | 332 / 460 | Unexplained. Seeks and syncs account for about 19 s of the rebalance's 30 s. |

Open questions:

- A lone source set sends only 450 to 900 MB/s on the separate machines, with idle CPUs. Some machines send at half the rate of the
  others and still get their share of the batches, which is our guess. Weighting workers by their rate was not tried.
  416dffa was not run without a cap, and streams there come close to its threshold of 20 MB/s.
- The capped decommission ends with 8 s in which the source drives do a few small reads a second, probably to delete files. Deleting
  eight files at once was no faster on an uncapped disk (406 and 586 ms against 423 and 418), so it was not committed.
- Little moves in the first 1.5 to 2.5 s of a run, probably while the throttle finds that there are no clients.

## Space

Shared extents close a second after the seal, and the slot group that the new ownership divides keeps live bodies. A pass drops the
empty extents and rewrites the emptiest others, until at most 6% of the moved bytes remain or 28% have been rewritten.

That used to begin after the last version had moved, and took 15 to 30 s on 1,000 nodes. The units beside slots that stay now move
first, and their extents are rewritten while the rest moves; the gain at that scale is not measured here.
Rebalances of `archive` freed 1.40 to 1.52 bytes per byte, of 1.5, and
rewrote 0.02 to 0.17. If less than about three slot groups move, both goals cannot hold: with all data in one group per set, a
rebalance stopped at its budget and had freed 0.93.

With only 300,000 small versions a rebalance freed 1.31 to 1.38. We had blamed the catalog's files. In fact 6% of those bytes were still
tails in the journals, whose segments are kept for reuse, and the Raft logs grew by another 2%. Neither grows with the data: with 2 million it freed 1.39,
near the 1.41 that it aims at.

Compaction scanned a whole partition as soon as one extent was due, up to every two seconds. Due extents now share a scan: it
starts when they free 64 bytes per record scanned, or after 100 us per record, which is about 1% of a core. A unit test covers that
rule; it was not measured at 2.1 billion versions.
