# Ending an upload with many replaced parts got 500 in a move

**Found by:** a model testing multipart uploads in a move.

**How it showed:** An upload with a key of 1,024 bytes had 10,000 parts, which were all sent again in a paused move. After the stop,
AbortMultipartUpload got 500 until the tombstones were reclaimed. A complete failed likewise.

**Cause:** The log entry carries the sources' 20,000 records of those parts, each with its whole key: 21 MB, above the limit of 16 MiB for a
proposal.

**Fix:** From format version 4 an entry omits the prefix that a page's keys share, which includes the object key. The field that holds its
length was always zero in an entry.

**Cost:** None. Before `cluster upgrade` the request still fails, without effect, until the records have moved.

**Test:** `TestUploadWhosePartsWereAllReplacedEndsAfterAReversal` in `internal/objects`.
