# A restart took an earlier generation's state for a restored snapshot

**Found by** a model reviewing the fix of [a restore across an override](bug-restore-across-an-override.md); reproduced in process.

**How it showed.** A fenced replica returned, discarded its log, and crashed while it fetched a snapshot. After the restart it voted with the commands that the override had lost,
and without those of the new generation.

**Cause.** At start-up, a state machine at the index of the pending snapshot counted as restored. Generations reuse indexes, so the old state can have that index too.

**Fix.** With an empty log in a generation above 1, the index proves nothing, and the replica fetches the snapshot again.

**Cost.** One more transfer if such a replica crashes between the end of a restore and its next log write. No format changes.

**Test.** `TestStateOfAnEarlierGenerationAtTheSnapshotIndexIsNotTakenForTheSnapshot`.
