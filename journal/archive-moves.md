# Moving an archive's mix of sizes

## Repacking against shipping whole extents

The walk reads a batch's bodies in extent order, checks each against its upload CRC, and writes them to one new extent.
The alternative sends each shard from its source drive to its target drive. `internal/extent/ship_experiment_test.go` (commit
1b7250c) builds the data path of both, with sync and read-back, for fully live 64 MiB extents: the best case for shipping. It has no
catalog part, so it was not run under S3 traffic.

| 4+2, one disk, three runs | Repack | Ship |
|---|---|---|
| Rate (the disk allows repacking 341 MB/s) | 293 to 317 MB/s | 285 to 295 MB/s |
| CPU per MB | 10.1 to 11.2 ms | 7.1 to 7.5 ms |
| Disk bytes per byte (counted) | 4 | 4.5 |
| Network bytes per byte (counted) | 2.5, or 2.3 on a member | 1.5 |

Shipping saves a third of the CPU and network, and loses 7% where the disk is the limit, because it also reads the source's parity.
Repacking stays. Shipping needs equal codes in both pools, copies dead bytes, and cannot compare a body with its upload CRC without
decoding it. Each target drive receives the same bytes either way, and that is what limits a rebalance onto one new pool.

## What limited the rate

- **Request size.** On virtio disks the mean request was 520 KB although the code wrote 1 MiB: the device takes 254 pages. Bulk
  I/O is now 248 pages. The gain on a real disk limited by operations is not measured.
- **Batch size.** On emulated hard disks, 256 MiB instead of 128 MiB raised the rebalance from 172 to 190 MB/s and the
  decommission from 272 to 322 MB/s (one run each). The emulation was a temporary delay in `drive.File` on real processes: 150
  operations and 150 MiB a second, three operations per sync, no page cache, Pebble exempt.
- **Huge bodies.** On 18 machines each target drive wrote 290 MB/s for the first seconds, against 317 to 470 MB/s of plain TCP.
  The rate then fell steadily, to a mean of 526 MB/s in all. The likely cause is bodies of several GiB, each copied by one worker. Units that hold such bodies now start first; that
  was not measured again on separate machines. Splitting one body over several workers is not built.
- **One machine, 33 GB, cold.** The rebalance reached 409 MB/s of the disk's 773, on 4.6 cores, so the target of 80% is missed. No
  profile was taken; huge bodies are again the likely cause. The run's time limit ended its decommission. Two earlier runs hit
  a shorter time limit and gave no figures.
- **Seeks at production size.** Batches are cut in key order. In these runs a batch covers a large part of its slot group, so its
  reads are dense. With terabytes per slot group it will not be, and each body below about 1 MiB will cost a seek on up to k source
  drives. By count, that leaves a 4+2 hard-disk source near a quarter of its bandwidth. Extents that the walk writes have cells of up to 248 KiB
  to reduce this for the next move. Cutting batches by extent would remove it.

## Space

A rebalance used to end with part of its sources' space still taken: shared extents close a second after the seal, and the slot
group that the new ownership cuts through keeps live bodies. The end of a pass now waits for those closes, drops the empty extents,
and rewrites the emptiest others until at most 8% of the moved bytes remain, or 28% have been rewritten. Three later runs freed 1.40,
1.51 and 1.55 bytes per byte moved (93% or more of 1.5). With only 300,000 small versions one run freed 1.31, probably because
journal segments and the catalog's files shrink later.
