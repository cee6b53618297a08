# The figures of 0.1.0

Every measurement of release 0.1.0 (d0991ed) and the builds before it. [docs/performance.md](../docs/performance.md) has the current ones.

A "target" below is a goal that the project set for the 32-vCPU machine.

## Moving small versions

`poolbench move --connections 2048`: two pools of 6 processes, 4+2, 1 KiB bodies; a third pool is added, then come a rebalance
and a decommission. The servers and the load generator share an otherwise idle 32-vCPU AMD EPYC VM with one disk. A rate covers
the time from the start command to `completed`. Source bodies were in the page cache; verification reads the disk.
The build is `ebde34d` unless stated; an "older build" precedes `e6b6ae0`.

### Without clients

| Versions per second (`--rate 0`) | Runs | Rebalance | Decommission | CPU per version |
|---|---|---|---|---|
| 20 million stored | 1 | 311,300 | 178,300 | 58 and 67 µs |
| 2 million stored, median (range) | 3 | 196,200 (195,300 to 196,500) | 175,700 (169,700 to 182,000) | 43 and 45 µs |
| The same with the `baseline` tag, alternating | 3 | 170,000 (159,100 to 182,300) | 148,600 (148,000 to 149,400) | 61 and 80 µs |
| `--workload bodiless --tier`, 1.5 million stored; older build, audit not finished | 1 | 195,500 | 170,600 | 38 and 37 µs |
| MinIO 2025-01-20 with 128 workers, 10,000 stored; not audited | 3 | | 209 (196 to 226) | 41 ms |
| The same, 8,000 stored, on 16 cores of a busy machine with a loop filesystem for each pool | 1 | 83 | | 46 ms |

A node's peak memory was 848 MiB with 20 million versions and 847 MiB with 2 million. Starting and ending a run takes over a second,
which lowers the rates of the short runs. A version costs 1.4 KB of disk reads, 2.9 to 4.3 KB of writes and 3.2 KB on the network.
At 58 µs, 32 cores allow 550,000 versions a second, and this disk's 2.15 GB/s allow 450,000.

Keys with 100,000 versions each (`--workload deep --versions 1500000 --rate 1000 --throttle max`, one run) moved at 160,100 and 232,400 versions a
second while they were being written. Without the throttle, client p99 rose 23 to 46 times.

When the source's leader was killed with 306,000 versions in flight (one run on a busy machine, older build), the walk regained its rate after
2.6 s and copied 159 MB again.

### With clients

`--rate 50000 --versions 800000 --baseline 12s` sends 40,000 writes and deletes and 10,000 reads a second. They take 12 cores,
and 17 together with the move. Three runs of `6363fb6` with the default throttle had clean audits and no failed request.

| | Rebalance | Decommission | Target |
|---|---|---|---|
| Versions per second | 27,700, 27,900, 28,500 | 29,000, 30,100, 30,000 | 25,000 |
| PUT p99 in ms; 13 before the first move | 21, 19, 20 | 26, 69, 31 | |
| Worst operation's p99, as a multiple of that before the first move | 1.60, 1.50, 1.55 | 2.04, 5.31, 2.39 | 1.25: missed |
| The same, as a multiple of that in the 12 s after this move | 1.08, 1.19, 1.26 | 1.04, 3.03, 1.54 | |

The first reference is strict, because the traffic triples the stored versions during the job. The second is lenient, because it
includes the compactions that a move leaves behind. Latency is much worse when the VM's host withholds CPU time.
The `baseline` tag did not finish this 108 s job within 200 s in three alternating runs.
The [journal](throttle.md#tracing-the-tail) has a trace of the slowest requests.

### Projection for a pool of 525 million versions and 400 TB

This is arithmetic, not a measurement. At 30,000 versions a second, the records take 5 hours, so the bytes decide. It assumes
12+4, four hard disks of 150 MiB/s in each of a pool's 16 nodes, and a 10 Gbit/s network. Client traffic takes its share of the disks first.

| Share of the disks' sequential bandwidth, [as measured below](#moving-an-archive) | Rebalance of 320 TB onto a fifth pool | Decommission of 400 TB |
|---|---|---|
| 35%: 12+4 on emulated disks | 67 hours | 32 hours |
| 50%: 4+2 on emulated disks | 47 hours | 22 hours |
| 100%: the roofline | 24 hours | 11 hours |

The new pool limits the rebalance, because each of its drives writes and reads back 6.7 TB. The old pool limits the decommission:
each of its drives reads 6.25 TB.

## Serving

`poolbench serve --connections 2048`: 3 pools of 6 processes, 4+2, 1 KiB bodies, a versioned bucket, and signed requests to
every node. The servers and the load generator share an otherwise idle 32-vCPU AMD EPYC VM with one disk.

### Peak rates

Medians and ranges of three runs of 3 s with 500,000 versions stored: `ebde34d`, alternating with the `baseline` tag.
The rows without a baseline are from separate runs of `48e19dc`.

| Request | Per second | Range | Server CPU each | `baseline` | Target |
|---|---|---|---|---|---|
| PUT | 87,900 | 73,100 to 95,300 | 177 µs | 75,100 | 80,000 |
| Delete marker | 164,300 | 136,800 to 170,400 | 105 µs | 100,600 | 80,000 |
| Delete by version ID | 120,400 | 107,300 to 127,900 | 161 µs | 91,800 | 80,000 |
| GET | 154,400 | 116,600 to 161,200 | 129 µs | 94,100 | 120,000 |
| HEAD | 200,100 | 165,600 to 204,400 | 98 µs | 110,600 | 120,000 |
| PUT, Zipf 1.1 keys | 93,700 | 86,100 to 95,000 | 159 µs | | half of PUT |
| PUT, one key | 86,300 | 80,300 to 87,800 | 117 µs | | half of PUT |
| GET, Zipf 1.1 keys | 162,000 | 148,200 to 162,100 | 120 µs | | half of GET |
| Entries of a version listing, one client | 221,400 | 192,900 to 230,300 | | | 200,000 |

The reads found their records in memory; a lookup among 5 million records that misses the block cache takes 25 to 40 µs.

The rates depend on the VM's host. In the run that missed the PUT and GET targets, it withheld 3% of the CPU time.
When it withheld 8 to 10%, the p99 at 50,000 requests a second was 40 to 80 ms.

Busy nodes collect requests into batches for several milliseconds. So these rates need about 2,000 requests in flight;
with fewer, latency limits them and the CPU is partly idle.

### Peers

`poolbench serve --store STORE get put marker --connections 256 --versions 2000 --duration 3s`, one run each, on the same VM.

| Per second | poolstore | MinIO | SeaweedFS, 3 copies |
|---|---|---|---|
| PUT | 31,600 | 321 | 1,360 |
| Delete marker | 43,800 | 438 | 1,500 |
| GET | 91,500 | 4,120 | 10,900 |
| Server CPU per PUT | 0.30 ms | 36 ms | 5.3 ms |

In other runs SeaweedFS reached 2,300 PUTs, 2,820 markers and 12,830 GETs a second.

### Latency

Open loop, measured from each request's due time. No request failed.

| Case | Duration | p50 | p99 | Worst second's p99 | Server cores |
|---|---|---|---|---|---|
| `steady-mix`: 40,000 writes and deletes and 10,000 reads a second | 12 s, three runs | 7.5 ms | 14 to 15 ms | 20 to 27 ms | 13.2 to 13.6 |
| The same, with compactions | 200 s, one run | 8.1 ms | 20.5 ms | 65 ms | 15.1 |
| `steady`: the writes and deletes alone, with `ebde34d` | 10 minutes, one run | 8.0 ms | 18.4 ms | 696 ms | 12.5 |
| `steady --rate 900`: 300 writes a second per set | 5 s, one run | 3.3 ms | 5.5 ms | 7 ms | 3.3 |

The longest request of the 10-minute run took 762 ms, for a reason that is not known.

### Failure of one node

The traffic is that of `steady-mix`, or the same mix at its peak of 101,000 to 115,000 requests a second, through the other nodes.
The follower also holds shards and journals bodies. A slow node runs for 20 ms of every 100. Each row is one run; no request failed.

| Case | Longest request | p99 in ms, 2 s before | p99 in each second of the fault |
|---|---|---|---|
| `kill-leader` | 647 ms | 21, 17 | 496, 14, 14, 23, 15, 22 |
| `pause-leader` | 639 ms | 14, 13 | 520, 13, 24, 31, 15, 14 |
| `slow-leader` | 344 ms | 13, 13 | 287, 24, 17, 35, 14, 14 |
| `kill-follower` | 118 ms | 28, 33 | 25, 62, 26, 45, 29, 39 |
| `pause-follower` | 56 ms | 15, 20 | 28, 15, 17, 19, 29, 22 |
| `slow-follower` | 141 ms | 28, 16 | 49, 22, 25, 35, 23, 21 |
| `kill-leader-peak` | 795 ms | 31, 34 | 631, 33, 34, 30, 30, 37 |
| `pause-leader-peak` | 664 ms | 40, 35 | 623, 40, 38, 41, 35, 34 |
| `kill-follower-peak` | 88 ms | 33, 33 | 36, 38, 33, 42, 33, 35 |
| `pause-follower-peak` | 108 ms | 32, 34 | 42, 32, 35, 47, 33, 36 |

A set that loses a second leader within 15 s uses the [longer election timeout](../docs/internals/consensus.md#leaders). In two such runs the longest
request took 1.1 s, and the p99 was normal again after 2 s at most.

A slow disk costs more. In the independent check, one disk limited to 30 operations a second delayed 115 requests by over 2 s,
and the longest took 4.6 s.

### Each operation by itself

`poolbench survey --samples 3 --versions 200000`: one pool of 6, one request at a time on a new connection, medians of three in ms.
During the move, a second pool takes over and the walk is throttled to 1 KiB/s, so the objects are still on their source.

| Operation | At rest | During a move |
|---|---|---|
| PutObject of 1 KiB, 1 MiB, 64 MiB | 2.8, 8.7, 151 | 6.5, 22, 245 |
| GetObject, the same sizes | 0.6, 3.7, 62 | 4.3, 4.6, 61 |
| CopyObject, the same sizes | 3.4, 12, 195 | 8.0, 29, 160 |
| DeleteObject by ID, the same sizes | 1.5, 1.5, 1.8 | 2.5, 3.0, 2.3 |
| GetObject of the last KiB of 64 MiB | 1.4 | 1.9 |
| Conditional PutObject; delete marker | 2.5; 1.4 | 4.5; 1.8 |
| HeadObject; reading attributes, tags, retention, legal hold or ACL | 0.7 to 0.9 | 1.3 to 1.6 |
| Changing tags, retention or legal hold | 1.4 to 1.8 | 2.5 to 2.8 |
| DeleteObjects of 1,000 keys; of 1,000 versions of one key | 43; 49 | 72; 68 |
| CreateMultipartUpload | 4.6 | 4.5 |
| UploadPart of 1 KiB, 64 MiB; UploadPartCopy of 5 MiB | 3.3, 165; 27 | 7.8, 166; 70 |
| ListParts of 1 and 1,000 parts | 1.4, 14 | 2.8, 19 |
| AbortMultipartUpload of 1 and 1,000 parts | 2.7, 9.7 | 2.9, 17 |
| CompleteMultipartUpload of 1 KiB, and of 13 parts of 5 MiB | 2.7, 2.5 | 17, 220 |
| Listing 1 key; open uploads; buckets | 1.8; 2.8; 1.7 | 3.0; 3.2; 3.3 |
| Listing 1,000 keys or versions | 8.3 to 15 | 8.1 to 19 |
| Listing 256 common prefixes | 41 to 49 | 55 to 56 |
| CreateBucket; DeleteBucket | 17; 32 | 19; 34 |
| HeadBucket; reading a bucket setting | 0.9 to 11 | 1.0 to 5.5 |
| Changing a bucket setting | 37 to 43 | 36 to 43 |
| `poolstore --version`, which only starts the program | 23 | 19 |
| `status`, each `list`, `node check`, `migration history`, `scrub status` | 22 to 30 | 22 to 32 |
| `key create`, `key revoke` | 28, 31 | 42, 28 |
| `object inspect` of 1 and 1,000 versions | 44, 55 | 43, 57 |

Timed once: `decommission start` 156 ms and `stop` 48 ms; `rebalance start` 56 ms and `stop` 36 ms; a run's `status`, `report`,
`failures` and `throttle` 14 to 36 ms; `scrub start` 62 ms; `lifecycle scan` 99 ms. PostObject, RestoreObject, and the
commands that add or replace hardware or tiers are not timed.

Completing an upload first copies any parts that are still on a source, so its time then grows with their size.

### Other shapes

Each row is one run of 3 to 5 s. A message is a request or one-way message between nodes; replies are not counted.

| Shape | Connections | PUT per second | Messages each | GET per second | Messages each |
|---|---|---|---|---|---|
| 2 pools of 6, 4+2 | 1,024 | 60,700 | 0.96 | 127,000 | 1.04 |
| 5 pools of 6, 4+2 | 2,560 | 97,400 | 1.02 | 131,900 | 1.13 |
| 3 pools of 16, 12+4 | 2,048 | 64,900 | 1.08 | 117,100 | 1.28 |

A request goes to one set however many pools there are. The count rises slightly because the gateway is less often the
leader itself, and each set's batches are smaller. With 12+4, the p99 at 40,000 writes a second was 27 ms.

A 1 KiB version takes 2,375 bytes of disk with parity, five catalog replicas and logs (`space --pools 1 --versions 1800000`).
Logs take up to about 100 MB per replica whatever is stored, so 600,000 versions per set take 2,970 bytes each.

## Large bodies

All figures are for 4+2 unless stated. Machine A is an otherwise idle 32-vCPU AMD EPYC VM whose disk writes 2.0 to 3.0 GB/s.
Machine B is a VM of the same size whose disk writes 1.1 GB/s; it had other load during the runs.

### 64 MiB objects

`poolbench serve put-large get-large --roofline --large-objects 96`, 3 pools of 6 processes, machine A, three runs alternating with `--store minio`:

| | Median | Range | Share of that run's disk limit, median (range) | Server CPU per MB |
|---|---|---|---|---|
| PUT | 1,505 MB/s | 1,272 to 1,851 | 109% (108 to 115%) | 6.9 ms (6.5 to 7.5) |
| PUT, MinIO | 1,377 MB/s | 1,236 to 1,780 | | 6.9 ms (6.8 to 6.9) |
| Cold GET | 2,688 MB/s | 2,448 to 3,373 | 99% (81 to 121%) | 5.5 ms (4.9 to 5.8) |

The disk limit comes from a 4 GiB test before the run, on a disk whose speed varies. The disks hold 1.504 bytes per byte stored.
MD5, TLS between nodes, TCP, parity and the disk writes take about 4 ms of a PUT's CPU per MB; see the [profile](large-bodies.md).

### One erasure set

`go test ./internal/extent -run - -bench Large -benchtime 20x`, one process, machine B, medians of three runs.
The hard disks are emulated: 150 operations and 150 MiB a second each, with a sync counted as three operations.

| | Direct I/O (the default) | Buffered I/O | Hard disks |
|---|---|---|---|
| Write | 679 MB/s, 5.4 ms CPU per MB | 888 MB/s, 4.7 ms | 431 MB/s: 69% of their bandwidth |
| Read | 1,482 MB/s, 3.0 ms | not measured cold | 717 MB/s: 76% |

### Rebuilding a drive

`TMPDIR=/dev/shm go test ./internal/extent -run - -bench Rebuild/12_4/hard -benchtime 240x`, and `4_2` with `80x`. Extents of 64 MiB on the
emulated hard disks, machine B, three runs:

| | Written to the empty drive | Share of its sequential rate | Limit, with one sync per shard |
|---|---|---|---|
| 4+2 | 123 MB/s (122 to 125) | 78% | 84% |
| 12+4 | 94.5 MB/s (94.3 to 95.9) | 60% | 64% |

Smaller extents rebuild more slowly, because each shard costs a sync.

On six processes (`poolbench serve steady rebuild rebuild-steady --pools 1 --rate 5000 --large-objects 100 --dir /dev/shm`, 16 cores of
machine B, one run), a drive was rebuilt at 394 MB/s without clients and at 76 MB/s under 5,000 writes a second. Their p99 rose from 6.9 to 7.7 ms.

### Moving an archive

`poolbench move --workload archive --rate 0 --cold`, or its steps on separate machines: two pools of 6 nodes and then a third, with
no tier. Each row is one run, timed from the start command to `completed`. Rates are in MB/s, with the share of the roofline.

| Drives | Build | Stored | Rebalance | Decommission | Target |
|---|---|---|---|---|---|
| One disk, machine A | `737dae0` | 30 GB | 354: 54% | 315: 48% | 80%: missed |
| The same, against the disk's rate over 20 GiB | | | 78% | 69% | |
| 18 machines of 4 cores; not audited | `737dae0` | 90 GB | 647: 38% | 879: 39% | 80%: missed |
| The same size with MinIO, tuned; not audited | | about 25 GB | 172 | 133, over its first 30 s | twice MinIO: met |
| 18 machines, disks capped at 150 operations and 150 MiB a second | `416dffa` | 40 GB | 227: 72% | 326: 52% | 60%: met, missed |
| Emulated hard disks with 6.7 ms seeks, machine B | `416dffa` | 20 GB | 158: 50% | 206: 33% | |
| The same with 12+4 and pools of 16 nodes | `5519c5f` | 30 GB | 332: 35% | 460: 24% | |

- **One disk.** `--roofline` writes 4 GiB and gives a limit of 653 MB/s; `poolbench disk --gib 20` gives 456 MB/s. This virtual disk
  writes 2.3 GB/s at first and about 500 MB/s later. Both moves kept it busy 96% of the time, with over 22 requests queued.
- **Separate machines.** The roofline is what plain TCP delivers to the targets: 347 to 515 MB/s each, through a tunnel that uses
  their cores. The rebalance ran at about 1,200 MB/s until the first source pool had finished. Each source node read within 7% of
  its pool's mean. The machines' speeds vary by up to a factor of 2.
- **Hard disks.** The roofline is 150 MiB/s per target drive, for writing and reading back together. The cap allows that much in
  each direction, so the emulation is closer to a real disk. The catalogs were on the capped disks, and not on the emulated ones.
  The capped decommission had moved its last version after 33 s (65%), and completed 8 s later.

| CPU per MB, machine A | Rebalance | Decommission |
|---|---|---|
| One disk, 30 GB | 10.9 ms | 8.5 ms |
| tmpfs, 13 GB | 19.6 ms at 629 MB/s | 16.1 ms at 772 MB/s |
| MinIO on tmpfs, tuned, 6 GB | 63.8 ms at 233 MB/s | failed; 161 ms at 40 MB/s on machine B |

Of the 1.5 bytes that a byte occupies with 4+2, these rebalances had freed 1.42 to 1.49 when they ended, and had rewritten 0.04 to 0.08.
A rebalance of 2 million `small` versions freed 1.39 and rewrote 0.01.

## 80 and 1,000 nodes

Each column is one run of the main job, with [`scripts/scale/step.sh`](../docs/internals/benchmarking.md#the-main-job-on-many-machines):
four pools, a fifth added, a rebalance, a decommission, and an audit with the retired pool killed. The traffic was
the `small` workload at 40,000 writes and deletes, 10,000 reads and 15 listing pages a second. One machine lost power
during the rebalance. Another was partitioned during the decommission, and a stop sent meanwhile was refused.
Both machines led a set but had no clients.

The machines are AMD EPYC VMs whose speed varies by up to a factor of 2. Their network is a tunnel that takes about
100 µs of the VM's own CPU per packet, with a round trip of at least 2 to 3 ms.

| | 80 nodes | 1,000 nodes |
|---|---|---|
| Build | `5487c17` | `795a29a` with `2bb6884` |
| Servers | 80 machines of 2 cores; 12+4; 7 drive directories on one disk | 200 machines of 4 cores, 5 nodes each; 6+2 |
| Clients | 16 machines, sending to the 45 nodes that led no set | 48 machines, sending to 96 nodes on machines that led no set at the start |
| Loaded | 30 million versions at 149,000/s | 300 million at 657,000/s |
| Audit | 0 discrepancies in 42.7 million versions; 14.2 million read back | 0 in 313.4 million; 27.7 million read back |
| Tiered | 246,000 | 2.7 million |
| Failed requests | 0 of 24.4 million | 0 of 25.8 million |
| Target for each move | 100,000/s: missed | 500,000/s: met only with a fixed rate |
| Rebalance, default throttle | 6.2 million in 180 s: 35,000/s | 60.1 million in 279 s: 215,000/s |
| Decommission, default throttle | 7.3 million in 173 s: 42,000/s | the first 4.6 million in 94 s: 48,000/s |
| Decommission, `migration throttle 750MiB/s` | | the other 57.0 million in 91 s: 623,000/s |
| In flight at the power loss | 115,000 to 145,000 versions | 543,000 versions |
| Start acknowledged (targets: 1 s and 3 s) | 0.69 s and 0.99 s | 0.7 s and 1.1 s |
| Peak memory of a node (targets: 2 GiB and 1 GiB) | 1,621 MiB | 853 MiB |

Client p99 in ms, outside the faults. The targets are 50 ms and 1.25 times the p99 with no move; both runs miss them during moves.

| | PUT | Marker | Version delete | GET | Listing page |
|---|---|---|---|---|---|
| 80 nodes, no move | 91 | 60 | 61 | 80 | 178 |
| rebalance | 287 | 164 | 190 | 291 | 688 |
| decommission | 154 | 102 | 108 | 152 | 315 |
| after both | 114 | 74 | 74 | 101 | 221 |
| 1,000 nodes, no move | 44 | 26 | 27 | 31 | 164 |
| rebalance | 71 | 48 | 53 | 57 | 991 |
| decommission, default throttle | 66 | 45 | 49 | 56 | 1,024 |
| decommission, 750 MiB/s | 129 | 90 | 96 | 111 | 1,753 |

![Move rate, client p99 and request rate on 80 nodes](scale-80-nodes.svg)

The two-core machines have little CPU left for a move. With no move, one that holds data is 50 to 65% busy, and over half of that
is outside poolstore, mostly in the tunnel. Their hosts, which also count the virtual devices, reported a median of 90% during the
rebalance. The throttle therefore stayed near its minimum. The longest request took 2.1 s, during the power loss.

An earlier run (`4440e31`) had a higher minimum rate and lost the power of a leader in the new pool. It rebalanced at
48,000 versions a second with a PUT p99 of 901 ms, took 1.9 s and 1.2 s to start, and answered 14 of 22.7 million requests with `SlowDown`. Its audit was clean.

![Move rate, client p99 and request rate on 1,000 nodes](scale-1000-nodes.svg)

On 1,000 nodes, a move raised p99 by 1.5 to 2 times even at the default throttle's minimum rate, so the throttle
stayed near that minimum. Set a rate to finish sooner. That build sent more messages per log entry and needed more rounds
per listing page than the current one, which has not run at this size.

### Overload

After the 80-node run, 74,000 connections wrote to the remaining 64 nodes as fast as they could. They stored 4.9 million versions
in 49 s, two thirds of the rate with 49,000 connections, and 3% of their requests failed. Most of the sampled errors were `SlowDown`,
but one node reset connections and another left requests unanswered for 30 s, for reasons that are not known. Ten of the 16 clients had
a write that kept failing for 30 s.

### Idle nodes

16 local processes, 6+2, one drive each, two to four minutes after a main job with 1.3 million versions (one run, on a busy machine).
The targets are 100 MiB and 1% of a core. A voter keeps two memtables of 24 to 40 MiB each.

| Role | Peak memory | Idle memory | Idle CPU |
|---|---|---|---|
| Holds only shards | 162 to 226 MiB | 38 to 41 MiB | 0.2 to 0.3% |
| Catalog follower | 374 to 558 MiB | 103 to 132 MiB | 0.3 to 0.6% |
| Catalog leader | 744 to 796 MiB | 127 to 136 MiB | 1.4 to 1.5% |
