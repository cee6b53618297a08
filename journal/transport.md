# Transport: thin frames or gRPC

## Problem

A 1 KiB PUT crosses the internal network at least three times, and one small TCP round trip costs tens of microseconds of
CPU, nearly all of it in system calls and wake-ups. At 1,000 nodes, most connections carry one call at a time, so the
unbatched cost matters as much as the batched one. Callers must also tell "certainly not executed" from "unknown".

## Options

Commit 2090d15 has the experiment (`cd experiments/transport && GOMAXPROCS=4 go run .`); b17aaad removed it.

- **Frames**: package `rpc`. A 16-byte header, and one writer per connection that coalesces whatever is queued.
- **Batched gRPC**: one bidirectional stream whose messages are batches of requests. It is a lower bound: replies are matched
  by order, with no call table, cancellation or errors, and one slow handler would block the rest.
- **Unary gRPC**: one HTTP/2 stream per call.

gRPC v1.86.0 had a codec without serialization, pooled buffers, 64 MiB windows and 256 KiB socket buffers. All three used
TLS 1.3 and one loopback connection, with both ends in one process, alternating, three runs of one second each. The 32-vCPU
machine was heavily loaded by other work (load average 175), so CPU time is the figure to compare, and even that is inflated.

CPU for both ends, in microseconds per call:

| Request, concurrent callers | Frames | Batched gRPC | Unary gRPC |
|---|---|---|---|
| 256 B, 1 | 35, 24, 36 | 50, 36, 35 | 77, 58, 79 |
| 256 B, 16 | 3.8, 3.9, 4.0 | 5.4, 5.5, 3.8 | 42, 31, 51 |
| 256 B, 256 | 4.2, 5.0, 5.9 | 2.3, 3.2, 3.5 | 50, 54, 51 |
| 1 MiB, 8 | 2,541, 2,411, 2,787 | 3,048, 3,146, 3,341 | 2,990, 3,638, 3,659 |

On the nearly idle machine, `go test -bench . -cpu 4 ./internal/rpc` gave 266,000 small calls/s and 880 MB/s on one connection.

## Decision

Frames. Unary gRPC costs twice as much for a lone call and ten times as much under load. The guess that frames would also
beat batched streams everywhere was wrong: with 256 callers the stream is about 2 microseconds cheaper, probably because of
the bookkeeping that it omits. A usable batched stream needs that bookkeeping, which is most of package `rpc`, on top of
HTTP/2. Frames are equal or better at low concurrency, and 20% cheaper for bulk data.

## Details

- `crypto/tls` makes one system call per 16 KiB record. A buffer below it gathers up to 256 KiB in each direction. The read
  buffer starts at 4 KiB and grows only while reads fill it, because a leader may hold 1,000 quiet connections.
- Payloads are copied into the queue. Referencing the caller's buffer would save 8% of the bulk profile, but a cancelled
  call could then send a buffer that its owner has reused. The rest of that profile is 35% AES-GCM, 34% kernel and 14% other copies.
- The acceptor sends keepalives unasked, instead of answering pings. A ping would wait behind 32 MiB of queued data on a
  slow link and make a healthy peer look dead.

## Raw system calls

Package `socket` reads and writes with `RawSyscall`, which skips the scheduler's preparation for a blocking call. One 4+2
set, the `small` workload, both builds running at the same time on the loaded machine; CPU of all six servers:

| | `net.Conn` | `socket` |
|---|---|---|
| Idle, percent of a core, mean per node, GOMAXPROCS=8 | 1.30 | 1.04 |
| The same, GOMAXPROCS=2 | 1.18 | 0.96 |
| 5,000 requests/s, microseconds each, GOMAXPROCS=8 | 743, 661, 696 | 727, 646, 673 |
| The same, GOMAXPROCS=2 | 653, 565, 597 | 574, 538, 542 |

The gain is small but has the same sign in every pair. The package was later deleted for that reason: see `s3-http-layer.md`.
