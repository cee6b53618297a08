# A source's tombstones made a write's log entry too large

**Found by** a model reading the fix for a [repeated CompleteMultipartUpload](bug-repeated-complete-entry-too-large.md).

**Symptom.** 17,000 versions of a key of 1,024 bytes were deleted in a move, which was then reversed. At format version 3, a repeated complete failed with
"proposal exceeds 16 MiB". A lifecycle action that counts newer versions carries the same records. By its encoding, format version 4 needs over 500,000 tombstones for that. The set went on, and nothing was lost.

**Cause.** The entry carried every tombstone that the search had passed. It cannot omit them, because after a reversal the owner stores the versions that they hide.

**Fix.** In an entry above 1 MiB, a gap replaces each run of 32 or more deleted versions. The leader looks for runs only after a read barrier that follows its last source read, so it sees every version
that a source has removed. Format version 3 applies any number of gaps alike, so this needs no format version.

**Cost.** One local scan of the key's versions for such an entry.

**Test.** `TestWritesPassMoreTombstonesOfASourceThanALogEntryHolds`.

## The same mistake elsewhere

These were read, not run.

| Message | Bound |
|---|---|
| A walk's batch; its imports and the reclaimer's | 6 MiB; 256 KiB. Each may add one record. |
| A batch's failures; their entries | 32,768 spans with causes of 300 bytes, about 24 MiB; 256 spans |
| Compaction's relocations | 65,536 ranges and one record. A delegated copy that fails runs locally. |
| Pages of a source, of a history and of parts | by bytes |
| A listing's page | 2,048 rows, without parts or locations |
| The purge of tombstones | names only its slots |
| The live source versions in a write's entry | 100, without locations. They exceed 16 MiB only if over 40 have 10,000 parts with SHA-256 checksums. |
| The source reads of one search | 256 pages of 1 MiB. A search for the latest version keeps its progress in a gap, and the others do not. |

Past the last two bounds, the request or lifecycle action fails without effect until those records have moved or been reclaimed.
