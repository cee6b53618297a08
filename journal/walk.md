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

## Departures from the starting design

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
