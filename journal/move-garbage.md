# The garbage of a moved version

## Problem

A moved small version allocated about 10 KB, so a move doubled the servers' allocations. A leader's collection overlapped 15 to 39% of the slowest PUTs, in 2% of the time.

The figures are differences of heap profiles of real processes, which need no quiet machine: `poolbench move --pools 1 --no-rebalance --versions 700000 --partitions 1 --rate 1000`, 4+2 with six voters.

## Changes

Bytes for each moved version, over all nodes. One run of each build; each row is the profile's figure for the functions that its change touches.

| Change | Before | After | Where |
|---|---|---|---|
| An import is decompressed and decoded in recycled memory | 2,003 | 15 | every voter of the target, its leader three times |
| It is encoded and compressed in recycled buffers | 408 | 12 | worker |
| A follower writes an entry's prefix over the header of the request that brought its payload | 442 | 0 | followers of the target |
| A batch grows in a recycled buffer, and keeps an exact copy | 482 | 195 | source's leader |
| The span of an unread removal is read into recycled memory | 313 | 79 | source's leader |
| **All allocations, with the clients' 1,000 requests a second** | **11,992** | **8,381** | |

Two more changes gain nothing in that shape, and were sized in a rebalance of 200,000 versions without clients. Their figures afterwards were not measured.

| Change | What it replaces |
|---|---|
| An unread removal's keys are decoded one at a time | 760 bytes, where a source keeps a part of the partition and so deletes key by key |
| Write batches of up to 16 MiB are recycled | 4,000 bytes. A follower without clients applies several MiB at once, and Pebble keeps no buffer above 1 MiB. |

Only the first change lets recycled memory reach code that could keep it. `Release` therefore zeroes it, so a key or value that is kept fails in every test. The applier kept one:
the recent records of the outbox, which now are copies. Another model read the changes, traced every holder of a key or a value, and found no further one.

## What remains

| Bytes | Allocation | Why it stays |
|---|---|---|
| 2,900 | The buffers of bodies and of requests | Those of bodies are recycled, but a pool is empty after two collections, and a node gets few copies. Each voter's log keeps its entries. |
| 1,100 | Pebble's blocks and memtables | Without cgo they are Go objects, and a scan cannot bypass the cache. |
| 350 | An import's request and three copies of it, on the target's leader | One is Raft's. |

## Tried, and not kept

| Change | Result |
|---|---|
| The search in a saved copy's list decodes no fingerprints, and keeps its state in registers | 785 to 923 ns for a search, against 780 to 830. |
| Recycling the request of a batch on its worker | Not built: 190 bytes, in a size class that a worker uses less often than it collects. |

## The sum of the tails

A profile of 12 of 80 machines under an archive's traffic had 2.2% of its CPU time in `SumTailSpans`. On a drive with little room, each staged batch walked all tails of the journal under its mutex.
The index now keeps that sum. With 1,000 tails, `BenchmarkSumTailSpans` takes 0.2 µs instead of 8.8.
