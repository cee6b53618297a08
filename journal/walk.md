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
