# Speed of small requests

Figures are from `poolbench serve` with 3 pools of 6 processes, 4+2, on a 32-vCPU virtual machine that also runs the load
generator. "Quiet" means that it ran nothing else; such figures are medians of three alternating runs. Profiles were taken
on a busy machine, so they give shares, not times.

## Roofline

The machine is CPU-bound: at saturation the servers get 19-20 cores, and the generator, interrupts and idle gaps take
the rest. 80,000 PUTs a second therefore allow 240 µs each, and 120,000 GETs 160 µs.

The estimate from unit costs was 120 µs per PUT. It was too low by half because eighteen processes share 32 MiB of L3
cache and run in short bursts. Applying a put takes 3.7 µs in a loop and about 6 µs in the cluster.

Shares of server CPU at saturation, from `perf record -g`, after changes 1-6:

| | PUT | GET | delete by ID |
|---|---|---|---|
| Gateway: socket reads and writes | 11% | 12% | 10% |
| Gateway: parsing, signature, handler | 21% | 26% | 17% |
| Go scheduler, futex, epoll, monitor thread | 18% | 20% | 17% |
| Node-to-node TLS and sockets | 17% | 20% | 14% |
| Apply on five replicas (half is the memtable's skip list) | 13% | | 21% |
| Lookup on the leader | | 13% | 12% |
| Log, tail journal, shard I/O, flushes | 12% | 4% | 4% |

No item is above a quarter. What remains is one TCP exchange with the client and one with the leader per request. With
18 gateways and 3 leaders, a connection carries about 2,000 requests a second, so frames rarely share a write.

## Changes

| | Change | Gain by itself |
|---|---|---|
| 1 | The leader looks a record up before proposing, and replicas reuse the value unless the key was written since (`prefetch.go`) | Lookups at apply: 25% of a delete's CPU, then 3%, plus 10% on the leader. They no longer run on the applying goroutine. |
| 2 | Stamp time, slot and null flag into the encoded record | `evaluatePut`: 3.5% of a PUT's CPU, then 1.7% |
| 3 | One read request per drive for all GETs behind one read barrier | About 1.1-1.3 messages per GET; one request per body would make it 1.8. Its time was not measured alone. |
| 4 | 500 µs of timer slack. The runtime's monitor thread took 7.5% of the CPU in 20 µs sleeps. | Quiet: PUT 287 to 266 µs, GET 224 to 203 µs, HEAD 162 to 150 µs |
| 5 | A random memtable size per replica, and log truncation that uses Pebble's own flushes | Measured with 6 only |
| 6 | A busy follower applies 30 ms of entries at once | With 5, quiet, p99 at 40,000 writes a second, in pairs: 115 to 29, 27 to 21, 22 to 17 ms. CPU barely changed (416 to 409 µs): faster batches are smaller batches. |
| 7 | Compact L0 at 6 sublevels, not 2, into row blocks | See below. Quiet, 1.8 million stored: p99 23, 29, 31 ms, then 17, 20, 34 ms. |
| 8 | Bloom filters on the object key, without the sequence | A lookup in 2 million records at 2 levels: 20.9 to 18.2 µs. It is what makes 7 affordable. |

The HTTP fast path is in `s3-http-layer.md`, and raw socket calls are in `transport.md`. Both, and the poller below, were later deleted (`s3-http-layer.md`).

Pebble settings, 5 million random puts into one replica, CPU including the apply and the test's encoding:

| L0 threshold, base level, blocks | CPU per put | Table bytes written per record | Stored | Mean levels |
|---|---|---|---|---|
| 4, 256 MiB, columnar (before) | 13.4-14.4 µs | 480-522 | 94 B | 2.0 |
| 4, 64 MiB, columnar | 15.2 µs | 596 | 94 B | 2.3 |
| 12, 256 MiB, columnar | 10.1 µs | 249-267 | 98 B | 3.6 |
| 16, 128 MiB, columnar | 10.3 µs | 269 | 101 B | 4.5 |
| 12, 128 MiB, columnar | 11.1 µs | 319 | 94 B | 3.7 |
| 12, 128 MiB, columnar, uncompressed | 11.4 µs | 554 | 130 B | 4.0 |
| **12, 256 MiB, rows** | 7.8 µs | 258 | 87 B | 3.4 |

A full scan costs 0.5 µs per record before and after. The price is more levels for each of a listing's cursors to seek in.

## What did not help

- Bodies in the log: see `tiny-bodies.md`.
- `GOMAXPROCS=4` in place of 7 for local clusters: 9-10% less CPU per request, the same throughput, and a worse p99 at
  40,000 writes a second (29-51 against 28-34 ms). Not taken.
- No compression: the writes cost what Snappy had.

## Noise

The p99 follows the time for which the host withheld the virtual CPUs. In 45-second runs of the final design it was
17-21 ms when they waited at most 12 s in total, and 29-34 ms when they waited about 30 s.

After this pass (`2f48e6d`), the peaks were 77,900 PUTs at 243 µs and 102,900 GETs at 190 µs. The
10-minute run is from `a3d1b3d`. In that run `kill-leader` saw no stall (longest request 73 ms). It picks the node with the
most proposals since start-up, which had just been paused and probably no longer led, so the figure is not reported.

## Second pass: wake-ups and cold caches

The first pass ended with "no item is above a quarter". That hid a common cause: every item was several times slower than in
a loop. At 25,000 mixed requests a second on 16 cores, `perf stat` counted per request, generator included, 8.7 context
switches, 2.7 CPU migrations, 8.2 reads, 4.5 writes, 4.7 futex calls, 3.7 epoll waits and 0.28 fsyncs. A pointer chase took
205 ns per step in 4 MiB and 336 ns in 64 MiB, so the 1 MiB L2 is the only cache that a node can count on. Each wake-up starts
cold, and the Go scheduler wakes another thread for every runnable goroutine while it has an idle processor. The remedy is
fewer and larger bursts, on fewer threads.

Server CPU in µs per GET and PUT at peak, and per request of `steady-mix` (50,000 a second). Each row changes one thing, and is
one run of 2.5 to 2.8 s on the quiet machine unless it says otherwise. Differences under 3% are noise. Commit `0f2d8a2` has the
switches; the first table was measured with an earlier form of them.

| Change | GET | PUT | Mix | Taken |
|---|---|---|---|---|
| None | 172 | 215 | 366 | |
| Poll S3 connections every 2 ms (host contended) | 140 | 188 | 333 | yes, `socket/poller_linux.go` |
| 3 processors, not 7, with `entersyscallblock` | 141 | 188 | 339 | as package `governor` |
| `entersyscallblock` around every write and fsync | 175 | 224 | 382 | no |
| `SCHED_BATCH` | 146 | 196 | 347 | later, for latency: see `throttle.md` |
| Journal batches 2.5 ms apart | 172 | 212 | 360 | superseded by `wait.Pacer` |
| A drive reads a request's pieces without goroutines | 174 | 216 | 370 | no |
| Heap reserve of 8 MiB, not 64 | 172 | 214 | 369 | no |

With the poller, the governor, `bf6c8a2` (fewer allocations; not measured alone) and the packet cuts of `scale.md`:

| Change | GET | Mix | Taken |
|---|---|---|---|
| None | 138 | 310 | |
| Profile-guided optimization | 143 | 311 | no |
| GC percent 100, not 200 | 139 | 306 | no: 200 is there for latency, because slow PUTs overlapped collections |
| All batches 5 ms apart, with a minimum of 2 processors | 131 | 274 | the spacing, for large batches of writes |
| and `SCHED_BATCH` | 126 | 275 | later |
| and polling pauses of up to 4 ms, a third of the request duration | 125 | 262 | yes |

The final design (`ee025cc`), three alternating runs of 12 s of the mix:

| | CPU | p99 in ms |
|---|---|---|
| As committed | 268, 272, 264 | 15, 15, 14 |
| 7 processors always | 297, 302, 302 | 14, 13, 13 |
| Timer slack of 1.5 ms, not 0.5 | 250, 251, 246 | 14, 14, 15 |

More slack was not taken. It also triples the time for which an fsync keeps its processor, which was not measured on two
cores with slow disks. Limiting the generator to 8 processors cut its own CPU from 66 to 52 µs per request.

Wrong guesses and costs:

- Huge pages cut the pointer chase from 336 to 191 ns, but a request by only 3%. They risk compaction stalls, so they are off.
- Reading the connections between nodes in the same paced poll gave 226 µs on a contended host, with a median of 21 ms:
  every hop waits.
- Batching slows a few closed-loop clients. With 86 connections to one set, on a shared machine, PUTs fell from 11,000-11,500
  to 8,300-10,000 a second while their CPU fell from 387-425 to 264-325 µs. Neither the poller nor the 5 ms spacing changed
  that rate, so the spacing of four rounds is the probable cause. Spacing reads 5 ms apart halved their rate there, so reads are spaced
  only beside writes. A first version also slowed 16 concurrent writers, which a test of the packer caught.
- Two pools with 1,024 connections fell from 78,800 to 60,700 PUTs a second (one run each, on different hosts), with the
  servers on only 10 cores. A pacer that ends its interval once arrivals stop might win that back. It was not built.
- The governor first counted CPU time and system calls. A thread that waits for a core holds a processor too, so it now
  samples the running goroutines.

What remains in the mix, from a profile after the poller and the governor: the gateway 28% (a fifth of it in the kernel),
node-to-node messages 22%, apply on five replicas 12% (half in the memtable's skip list, at one cache miss per step), log and
journal writes 10%, the scheduler 10%, lookups 5% and Raft 4%.

In [performance-0.1.0](performance-0.1.0.md), the peak rates, the peers and the survey are from `48e19dc`, the 200 s run and the other shapes from
`5487c17`, and the fault cases from both.

## Every operation

`poolbench survey` found two gaps. `CompleteMultipartUpload` of 13 parts took 4 ms at rest and 269 ms during a move, because
it first copies the parts to the new owner. Copying 16 at once, not 4, gave 173 ms, the time of one upload of that size. A listing
of 256 common prefixes took 45 to 80 ms on one set, against 8 ms for 1,000 keys: each prefix costs a seek in each of the set's
partitions. That was left, because the 64 partitions are divided among the sets.

## Open

On 80 two-core machines, a few reads once got no answer for 30 s during a rebalance. See bottleneck 7 in `scale.md`. `scale.md` has the later analysis and the timeout.

## The governor, measured again

With 7 processors for each node, the governor saves 8.7% of the server's CPU and does not lower the p99. That is below the 10% at which
a mechanism stays. It is not measured with the 32 or more processors of a storage server, where more threads are idle, so it is not deleted yet.
Its return of memory by an idle node would need another owner.
[request-cost](request-cost.md) has that measurement.
