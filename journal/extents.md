# Storing small bodies in erasure-coded extents

## Problem

A batch of 1 KiB bodies touches 16 to 64 open extents, because each extent holds one slot group. It must be
durable against m drive losses after one request and one sync per drive, and leave no padding at rest.

## Options

Only the last was built. The costs of the others are counted, not measured.

| Design | Syncs per batch (4+2, 32 extents) | At rest | Why not |
|---|---|---|---|
| One padded stripe per extent and batch | 96 to 192 | 12 KiB for a lone body | both costs |
| Rewrite the last stripe in place | 96 to 192 | no padding | a torn rewrite destroys acknowledged bodies |
| Bodies in the Raft log, packed later | none beyond the log's | no padding | 2m+1 copies in the log and again in the database, and a second catalog write per version to relocate it |
| Tail journal on m+1 drives, stripes later | 3 | no padding | one more sequential sync per PUT than the log design |

Journal entries are immutable facts (extent, offset, bytes), so any m+1 drives may hold a batch. A slow holder
costs one hedge delay of 15 ms, not a new extent. Drives index the journal and keep its data on disk.

## Decisions

- **Stripe fill in every frame.** Repair cuts a dead writer's last stripe at the closed length, while a paused
  writer's longer version may still reach a drive that repair could not fence. Both have valid checksums, and
  decoding a mix gives wrong bytes. Frames therefore state their version.
- **Fencing without a marker file.** Appends need in-memory state that only the creation of the file sets up, so a
  restart fences every existing file.
- **Drives check frames and return only the requested bytes.** Sending whole frames would put 4 to 8 KiB on the
  network for each scattered 1 KiB body.
- **A Writer syncs every 64 MiB.** After a drive fails, the unsynced part no longer has full parity. It is read
  back and written to a narrow extent, and the interval bounds that copy.

## Tried and removed

Spacing journal batches 2 ms apart under load (commit 52860e6, reverted in 6f92e19). A batch costs about 1.5 ms of CPU on its three
drives and the sender, so fewer batches seemed a clear gain. With 512 connections, three alternating runs each gave
426, 436 and 451 us of server CPU per PUT against 448, 450 and 502 us: 3% at the median. Batches are already large when the CPU is
scarce. It also limited 16 closed-loop clients to 8,000 PUTs a second per set.

## Where the CPU goes for large bodies

In a profile of `BenchmarkWriteLarge` (4+2, direct I/O), 61% is the transport's read and write loops (socket calls, AES-GCM and
their copies), 10% the copy into its queue, 12% the disk writes, and 4% Reed-Solomon and CRC32C together. Each byte
crosses TLS 1.5 times, and the S3 layer adds MD5 at 1.5 ms per MB. Halving MinIO's CPU per byte would need a transport without
user-space encryption; no change to the extent code gets there.

## Buffered against direct I/O

`BenchmarkWriteLarge` has both. I expected buffered writes to cost about 4 ms more CPU per MB. They did not.

| 4+2, eight streams of 64 MiB | Direct | Buffered |
|---|---|---|
| Machine at load 30, three runs | 676 to 705 MB/s, 5.0 to 5.5 ms CPU per MB | 835 to 1,109 MB/s, 4.5 to 5.3 ms |
| Machine at load 200, one run | 540 MB/s, 5.8 ms | 541 MB/s, 6.8 ms |
| The same, one stream | 159 MB/s, 4.1 ms | 88 MB/s, 7.8 ms |

Large bodies stay on direct I/O. These runs wrote about 2 GB into an empty page cache; an archive would evict the catalog and the
small bodies, and each 64 MiB sync would share a filesystem commit with the Raft log's. That effect on small requests was not
measured, so the choice rests on the argument. Small bodies' stripes are written through the page cache, because they are read back
in 4 KiB pieces.

## Cost of the journal

`BenchmarkPack`, one run each, CPU of the whole set:

| Rate | 4+2 | 12+4 |
|---|---|---|
| 300 a second | p50 1.5 ms, p99 3.7 ms, 2.4 ms CPU each | p50 1.6 ms, p99 3.2 ms, 3.4 ms CPU each |
| 30,000 a second | p50 1.8 ms, p99 13 ms, 74 us each | p50 8.7 ms, p99 200 ms, 73 us each |

At 300 a second every body is its own batch, which costs 0.7 to 1 core per set on this VM, with 32 Go threads in one process. Carrying bodies in the
Raft log would save that, and is the first thing to build if lightly loaded sets matter. The 12+4 p99 was not investigated.
