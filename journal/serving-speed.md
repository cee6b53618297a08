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

The HTTP fast path is in `s3-http-layer.md`, and raw socket calls are in `transport.md`.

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

The peak rates in `docs/performance.md` are from `2f48e6d`, the slower repeat and the peers from `7413744`, and the
10-minute run from `a3d1b3d`. In that run `kill-leader` saw no stall (longest request 73 ms). It picks the node with the
most proposals since start-up, which had just been paused and probably no longer led, so the figure is not reported.

## Open

On 80 two-core machines with saturated leaders, a few reads of the latest version got no answer for 30 s during a
rebalance. The server logs show no cause, and a local move under load did not reproduce it (longest GET 207 ms). One
attempt has no time limit while the leader is alive, and may make 256 source reads.
