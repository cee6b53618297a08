# Tiny bodies: in extents before the commit, or in the log

## Problem

A 1 KiB PUT waits for two rounds of fsyncs: the body's, in the tail journals of m+1 drives, and then the record's, in
the Raft log. Carrying the body in the log entry removes the first round. We expected that to win.

## Options

- **Extents first** (`c380f11`, kept). The leader appends the body to a shared extent and proposes its location.
- **In the log** ([tiny-bodies.patch](tiny-bodies.patch)). Every replica stores the body in Pebble. Twice a second
  the leader writes the waiting bodies to an extent and relocates their records. The prototype supports no move.

`poolbench serve`, 3 pools of 6 processes, 4+2, 32 vCPUs running nothing else, three alternating runs each:

| | Extents first | In the log |
|---|---|---|
| PUT per second, 1,024 connections | 48,900, 52,600, 57,000 | 48,100, 50,000, 51,800 |
| CPU per PUT | 357-404 µs | 427-468 µs |
| Bytes written per PUT | 7.5-7.7 KB | 14.6-16.0 KB |
| 40,000 writes and deletes per second: p50 | 10-12 ms | 20-111 ms |
| the same: p99 | 24-39 ms | 83-299 ms |
| the same: CPU and bytes written each | 473-484 µs, 4.7 KB | 569-573 µs, 17-18 KB |
| 300 writes per second per set: p50 | 3.7-4.1 ms | 2.5-2.7 ms |
| the same: p99 | 5.8-6.3 ms | 4.2-4.7 ms |
| the same: CPU and bytes written each | 6.0-6.5 ms, 29 KB | 5.0-5.4 ms, 24 KB |

## Decision

Extents first. The log wins 1.2 ms and 14% of the CPU at a low rate, where latency is far below the target anyway.
Under load it writes each body to five logs and five memtables, changes every record twice, and triples the p99. It would
also give the walk a second place where a body can be.

The guess was wrong because it assumed k+m shard fsyncs per PUT. The tail journal makes that m+1 per batch.

At the low rate, both designs spend their CPU on fixed costs per batch: about ten messages with their wake-ups, and five
or eight fsyncs. Spacing batches 10 ms apart would cut that and add latency for every sequential client. It was not tried.

The prototype is kept as [tiny-bodies.patch](tiny-bodies.patch), which applies to `c380f11`.
