# After `cluster release-extents`, a failover declared the drives restored again

**Found by** a model testing the [fix for restored drives](bug-bodies-written-to-restored-drives.md).

**Symptom.** `extents_kept` returned, paused compaction, and advised putting the original drives back although they were in place.

**Cause.** Each follower kept its verdict from the cold start until it first led.

**Fix.** A replica drops that verdict once it has applied a release.

**Test.** `TestOriginalDrivesRegainTheStagedBodiesAfterTheSetHasRunFromOlderCopies`.
