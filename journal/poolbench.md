# poolbench: recording and auditing 300 million versions

**Problem.** One checker has to serve a one-minute demo, fault runs full of unknown outcomes, and 48 client machines.

**One shard of keys per client.** All operations on a key are then timed by one monotonic clock, and clients never
communicate. The cost is that no key is written from two machines; it is still written through many connections and nodes.

**256 files per client, by key prefix.** A file corresponds to one listing prefix, so the audit needs no sort and holds 16
files at a time. Bodies and metadata are generated from a 64-bit ID, so none is stored. 48 two-core clients audited 313
million versions and 326 million operations in 4 minutes.

**Interval checks first, porcupine second.** porcupine's search is exponential in concurrent writes, and Zipf keys get
thousands of operations. The interval checks take O(n log n) and run on everything, listings included. They are sound but
incomplete: a test shows two reads that only the search rejects. To make the search practical, writes must follow the order
of the final listing, and unknown writes that no response showed are left out. In two fault runs it proved 84,508 keys and
left 76 undecided.

**Its own HTTP client.** It never retries, so the record is exactly what was sent, and it shares no code with the server.
Its signatures are tested against the AWS SDK's. I did not measure it against net/http.

**Partitions without privileges.** Nodes advertise 127.0.0.2, where poolbench proxies each port. The process behind a
connection is found in /proc, and only during a partition. A partition that blocks nothing fails the run.

## Mistakes

- I subtracted the traffic's cost with no move from the cost during a move. It gave 4.7 µs of CPU and negative disk writes
  per version, because a move enlarges the traffic's batches. Totals are now reported, with the baseline beside them.
- Network bytes came from the loopback interface, which counts every program. They now come from the nodes' metrics.
- Open-loop workers took turns, so every spare connection was used, also those to a stalled server. They now reuse the
  newest connection, as HTTP clients do.
- MinIO adds no delete marker to an absent key, which first counted as an error. `--store minio` allows it.

## Fault runs

Two runs of `poolbench chaos`, with `mixed` at 200 requests/s and `small` at 3,000, injected 30 faults of all 12 kinds and
found no discrepancy. In the second, clients avoided the faulty nodes. They waited at most 1.3 s for a killed, paused or
partitioned node, but 3.6 s and 2.6 s, the whole fault, when two nodes were blocked in one direction only.

## The hard-disk shape

Every figure up to 0.1.0 came from an SSD, and the archive is on hard disks. The emulator's timing model was taken over unchanged.

| Question | Choice | Why |
|---|---|---|
| Emulator in poolbench's process, or a child | a child | poolbench evicts and measures files on those disks, so its own I/O would wait for its own threads; its collector and governor would also change the timing |
| How to get a cold cache | `fadvise` on the cluster's files | `drop_caches` hits every other program on the machine. Neither drops XFS's metadata buffers, so inode reads are undercounted in both. |
| Cold GETs from 8 GB of data | evict four times a second | otherwise a fast build reads each object again within seconds, and measures the page cache |
| Uploads | timed until the last write to a disk | a short run would otherwise measure staging |
| Rate under overload | requests completed in the window | counting those that were due in it gave 438 a second for a window in which the disks served others |
| Starting the cluster | `devcluster` in poolbench, not the server's `dev up` | 0.1.0's `dev up` cannot take a directory for each drive, and it is the baseline |

0.1.0 on one pool of 16 with 12+4, in short runs on a busy machine: 14.5 seeks for a cold GET of 760 KB, 5.9 for a request
of the archive's mix, and 28 to 38 for each MiB moved under 50 requests a second.

## Resource faults on real processes

A full or hung device must be a real filesystem, because the server asks `statfs` and blocks in the kernel. tmpfs cannot be frozen
and a ballast file there takes memory; shrinking it changes the capacity by which the planner weighs a pool. Each device is
therefore ext4 in a sparse image, where `fallocate` takes space for nothing and `fsfreeze` hangs it. Lowering `RLIMIT_NOFILE` of a
running node is harsher than any real load, because the node sized its budgets at its start; `poolbench chaos` does that, and
`test/exhaustion` starts the nodes with the low limit.

A rebalance of a 97% full pool under reads takes 20 s more than its bytes need. That looked like a stall, and is the grace period
for which the source keeps extents that a reader may still use.
