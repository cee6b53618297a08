# The walk and the catalog's key order

## Key order

A listing needs records in (bucket, key) order; the walk needs them by slot.

| Layout | Listing | Walk |
|---|---|---|
| (bucket, key) | one cursor per set | scans everything to move a fifth; only point deletes; sources stay listed until the very end |
| (slot, bucket, key) | up to 65,536 cursors | ideal |
| (partition of 1,024 slots, bucket, key) | at most 64 cursors | scans only partitions that move; range deletes; slots are released one range at a time |

We took the third on these estimates, without building the others. It also lets compaction find an extent's
records by scanning one partition, so there is no reverse index and a PUT is one Pebble write.

## Order of reading

Key order reads 1 KiB bodies at random; extent order imports and removes records at random. A batch does both:
it is cut in key order, its bodies are copied in extent order, and its records are imported and removed in key
order. The price is that a batch reads its extents with gaps when a unit has many more records than a batch.
Units of large bodies are therefore cut in extent order; see [archive-moves.md](archive-moves.md).

## Checkpoints, removal and failures

- There is no stored cursor. Removed records are gone, so a new leader rescans and meets only what is left.
  Failed versions are retried by a new leader; that is harmless and keeps the failure list free of duplicates.
- Remove names records by position in a key span, with a digest of the span, instead of by key: one byte of log
  per record instead of about 50. A duplicate Remove finds a different span and is refused, which also makes the
  counters and digests of the report exactly-once.
- Import replaces an existing location with the one just verified. Keeping the old one would also be correct,
  but would let "already exists" stand in for a verification.
- Failures are stored as spans. An unreachable target would otherwise add a row for each of millions of versions.
- A verification mismatch fails its batch at once, although a second copy would probably succeed. The promise
  says that a differing target fails the run, and an operator should hear of a drive that returns other bytes.

## Batches against table ingestion, point against range deletes

The experiment is commit 038038a (`BenchmarkWalkStorage`): one replica's Pebble with production options,
1,048,576 records in key order, CPU time including flushes and compactions. One run each on a busy machine.
"With clients" adds one random write for every two records, and their cost is included.

| Variant | CPU per record, idle | with clients | Log blocked per chunk, with clients |
|---|---|---|---|
| Import: batch of 1,024 | 1.7 us | 9.3 us | 0.5 ms |
| Import: ingest 1,024 | 4.4 us | 34.5 us | 15 ms |
| Import: ingest 32,768 | 1.3 us | 11.5 us | 76 ms |
| Remove: 1,024 point deletes | 0.96 us | 7.0 us | 0.32 ms |
| Remove: one range delete | 0.01 us | 3.2 us | 0.01 ms |

We expected ingestion to win. It saves 0.4 us per record on an idle set, of about 60 us that a move costs on all
nodes together, and loses under load. Pebble runs without its own log, so a table must not become durable before
earlier entries, and each ingestion forces a flush, which client writes wait behind. Imports stay batches, and
ingestion was not wired into the state machine.

Range deletes win clearly. Remove uses one when its scan shows that the span holds nothing but verified records,
and point deletes otherwise.

## Value blocks

With a comparer that gives all versions of a key one prefix, Pebble moves older versions into separate value
blocks. The walk reads every version, and a profile showed 11% of its CPU time writing and fetching those blocks.
Turning them off took the "batch with clients" case above from 9.3 to 6.9 us.

## The CPU time of a small version

A profile of 18 processes with 4+2 (500,000 versions of 1 KiB, on a busy machine) gave 46 us for each version:

| Part | us |
|---|---|
| Five voters apply and commit the import | 8.5 |
| They flush it | 5 |
| Five voters apply the removal | 8 |
| TLS and sockets, for 3.3 KB | 9 |
| Reading, coding, writing and verifying the body | 7 |
| Scans, receipts, the worker and the scheduler | 8.5 |

Bodies and network alone take 16 us, so 20 us would need the catalogs to handle no record. `BenchmarkWalkEntries` measures one voter:

| Change | Import | Remove | Kept |
|---|---|---|---|
| A range of 128 slots, as a set among 20 had | 2.2 us | 3.9 us | |
| The small records of a partition as one range | 2.1 us | 1.0 us | yes |
| On a quieter machine: that | 1.79 us | 0.87 us | |
| and a decoder with an offset and a fast path for short varints | 1.71 us | 0.90 us | no |
| and a cache of the last counter, and a batch of the right size | 1.69 us | 0.86 us | no |

The first change does nothing for three sets, whose ranges were already whole partitions. With nine voters in a cluster of 20 sets,
it saves 26 us for each version of a decommission. A rebalance gains less, because the slots that stay are still interleaved.

Not built: a removal that carries its counter changes, so that voters delete the span unread. It must be refused after any relocation
or overlapping removal, which is a change of the protocol. The 1,024 records of an entry have about 340 different slots, so the counters
would still cost nearly a record's time. We estimate a gain of 5 us of the 46, and only where a partition moves whole.
