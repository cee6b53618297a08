# A moved body's new location was outside every checksum

**Found by:** a model reviewing the proofs of the move. No wrong location was ever seen.

**How it showed:** In a test that reorders or shifts the computed ranges, the source removed its records, and the target's pointed at other
bytes.

**Cause:** The copy's bytes were checked against the upload's CRC, and the shards against those bytes. The ranges in the new record were
computed afterwards.

**Fix:** The copier records the CRC of each range at the offset at which it wrote it. Before an import, the ranges are decoded from the new
record, resolved to those offsets, and their CRCs combined and compared with the upload's. A segment is checked likewise before it is saved.
A mismatch is a `target_differs` failure. Reading every body back once more would have doubled the move's traffic.

**Cost:** 24 bytes of memory and a binary search for each range of a batch.

**Test:** `TestVersionWhoseNewLocationIsWrongStaysOnItsSource` in `internal/migration`.
