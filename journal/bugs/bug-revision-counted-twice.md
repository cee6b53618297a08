# An empty or tiered version that changed in mid-move was counted twice

**Found by:** a model testing moves.

**How it showed:** 200 empty versions were tagged during a paused decommission. The pools' `version_count` then added up to 400, and a later
run would have reported them as moved from a pool that never held them.

**Cause:** The owner stores a revision of a version that is still on a source. Its lack of a location tells the counters that the source
counts it. An empty or tiered version has no location in either set.

**Fix:** From format version 4, an index lists such revisions until the walk imports the source's record or the version is deleted. The
counters, the bucket usage and the walk's report leave them out. A flag in the record was rejected, because it would change the digests and
the merge on which a move's safety rests. If such a revision moves on to a third set ahead of its original, both sets count it until the
original follows, as they do for every version between its import and its removal. The reports are exact in that case too.

**Cost:** One point lookup each time that the counters change for a version which was revised after a handoff. Revisions written before
`cluster upgrade` stay counted twice until their slot has moved.

**Test:** `TestRevisedVersionWithoutABodyIsCountedOnce` in `internal/migration`.

A source can also remove a record against a receipt alone. So the index loses its entries for a slot when that slot loses its last source
(`TestRevisionIsCountedOnceItsSlotHasNoSource`).
