# Deletes freed nothing on a sealed source

**Found by** models testing moves, on real processes.

**How it showed.** A full source stayed full after its versions were deleted: in a paused run, while another owner was down, and while the owner's archive was suspended.

**Cause.** The reclaimer left every moving slot to the walk, whatever that was doing. It took the ranges in one sequence, and ended at the first error. Its removals waited for an archive that would never come.

**Fix.** It leaves a range to the walk only if that is about to move it. Each owner has its own passes. From format version 6, a removal against tombstones alone does not wait for a suspended archive, as the owner's own deletes do not.

**Cost.** Under a fixed rate, or on a source that is over half full, the reclaimer scans the ranges with new tombstones beside the walk. The up to three ranges that the walk has opened for a target still wait for it.
If an owner with a suspended archive loses all its SSDs, its sources no longer have the versions that clients had deleted or overwritten, and no list names those.

**Review.** Another model read the change. It found that the waiver also covered a source's own tombstones, whose loss would undo an old delete. Those now wait.

**Tests.** `TestSourceRemovesDeletedRecordsInEveryStateOfARun`, `TestSourceKeepsItsTombstonesUntilTheOwnerHasArchivedThem` and `TestSuspendedArchiveOfTheTargetKeepsLiveRecordsOnTheSource`.
