# Slow uploads block others on a nearly full SSD

**Found by** a model testing the fix of [a deadlock of large copies](bug-large-copies-deadlock-on-a-full-ssd.md), on real processes with 12+4.

**How it showed.** With 264 MiB free in `catalog-dir` and 12 slow PUTs, another large PUT got `SlowDown`. When the SSD filled during 20 slow PUTs, 12 of them did.

**Cause.** Each upload with large cells and no temporary file holds a stripe in memory while its client sends it, and eight fit. The check at an upload's start asked for a file smaller than a stripe.

**Fix.** It asks for a whole stripe.

**An upload that has begun** kept its large cells. It now leaves its extent as after a drive failure: it copies its unsynced bytes, at most 32 MiB a shard, into one with small cells.
That replaces the pool of eight stripes. The new extent claims no space in advance, so drives that fill at the same time can still fail the upload with 503, as can another program that fills the SSD under a stripe that is being spooled.

**Tests.** `TestSlowUploadsProceedIfTheSpoolHasNoRoomForAStripe`, `TestSlowUploadsProceedAfterTheSSDFills`, `TestUploadKeepsItsSyncedAndUnsyncedBytesWhenItChangesToSmallCells`.
