# Putting the original drives back after a restore lost acknowledged bodies

**Found by** a model testing restores on real processes. It is beyond the fault model, because every drive is rolled back.

**How it showed.** With `catalog-dir`, all hard disks were restored from a copy. `status` showed `control_rolled_back`, and advised putting the originals back. After that, the versions that
had been staged on the SSDs got 500, and so did a PUT that was acknowledged in between.

**Cause.** Only the control group stopped. The sets wrote the staged and the new bodies to the copies, and released the journals.

**Fix.** Before a leader opens or repairs an extent, it compares the catalog's map epoch and settings revision with its node's view. If the view is behind, it asks the control group,
and does nothing while the view stays behind. The original drives or an override of the control group end that.

**Cost.** After a cold start, a leader whose node has missed the last change takes no bodies until the control group, or a node that has the change, answers. Any other leader with a stale view waits for at most 2 s.

## Without a change of the map or the settings

Nothing showed such a restore. The drives' commit marks are old then, but so are those of a node that was down.

**Fix.** Each voter mirrors its drive's mark on its SSD, after it has written it. A drive whose mark is behind that mirror is an older copy. From format version 4, if a cold start finds m+1 such voters, the set keeps
all staged pieces of its open extents and stops compacting, and `status` says so. Repair fills the originals from those pieces when they return. `cluster release-extents` ends both.

Keeping the extents as an override does was not enough: that keeps only the pieces past the last record. Compaction then still moved a body to the copies.

**Cost.** One small write to the SSD every 10 s. Until the release, the set neither frees the garbage in live extents nor widens narrow ones.

**Open.**

- A copy that has the originals' last mark. In the expected failure, every file of the copy had the same SHA-1 as its original when they were exchanged, so no check can notice that.
  The return of the originals is then a rollback of all drives, and only journals that never release a piece would survive it.
- New bodies go to the copies. Refusing them would stop the writes of a set whose originals are gone until an operator acts, and was not built.

**Tests.** `TestSetWritesNoBodyToRestoredDrivesWhileTheControlGroupIsRolledBack`, `TestOriginalDrivesRegainTheStagedBodiesAfterTheSetHasRunFromOlderCopies`, `TestColdStartWithOneRestoredDriveKeepsNoExtents`.
`TestKnownIssueUndetectedRestoreOfAllDrivesTakesTheStagedBodies` is expected to fail.

**Since then,** `status` [names the drives that ran last](../deferred-deletions.md), and `TestBodiesStayOnTheDrivesThatRanLastAndStatusNamesThose` has replaced the expected failure.
