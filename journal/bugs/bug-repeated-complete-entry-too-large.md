# A repeated CompleteMultipartUpload got 500 in a move

**Found by** a model testing long histories during moves.

**Symptom.** After 9,000 newer versions of its key had been deleted in a paused decommission, the request failed with "proposal exceeds 16 MiB".

**Cause.** It searches the key's newest 64 live versions, and its log entry carried the source's whole record of each deleted version in between.

**Fix.** An entry above 1 MiB, of any operation, omits the versions that a tombstone hides. That is what the leader would have read after the source had reclaimed them, so it needs no format version.

**Cost.** One local lookup for each record of such an entry.

**Test.** `TestCompleteIsRepeatedAfterManyUnmovedVersionsWereDeleted`.
