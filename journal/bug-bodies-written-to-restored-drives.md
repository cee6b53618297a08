# Putting the original drives back after a restore lost acknowledged bodies

**Found by** a model testing restores on real processes. It is beyond the fault model, because every drive is rolled back.

**How it showed.** With `catalog-dir`, all hard disks were restored from a copy. `status` showed `control_rolled_back`, and advised putting the originals back. After that, the versions that
had been staged on the SSDs got 500, and so did a PUT that was acknowledged in between.

**Cause.** Only the control group stopped. The sets wrote the staged and the new bodies to the copies, and released the journals.

**Fix.** Before a leader opens or repairs an extent, it compares the catalog's map epoch and settings revision with its node's view. If the view is behind, it asks the control group,
and does nothing while the view stays behind. The original drives or an override of the control group end that.

**Cost.** After a cold start, a leader whose node has missed the last change takes no bodies until the control group, or a node that has the change, answers. Any other leader with a stale view waits for at most 2 s.

**Open.** If neither the map nor the settings changed after the copy, nothing shows the restore, and the sets write to the copies. The drives' commit marks are old then, but so are those of
a node that was down, and a set that waited would need a new override for its drives. That was not built.

**Tests.** `TestSetWritesNoBodyToRestoredDrivesWhileTheControlGroupIsRolledBack`. `TestKnownIssueUndetectedRestoreOfAllDrivesTakesTheStagedBodies` is expected to fail.
