# Slow uploads block others on a nearly full SSD (partly open)

**Found by** a model testing the fix of [a deadlock of large copies](bug-large-copies-deadlock-on-a-full-ssd.md), on real processes with 12+4.

**How it showed.** With 264 MiB free in `catalog-dir` and 12 slow PUTs, another large PUT got `SlowDown`. When the SSD filled during 20 slow PUTs, 12 of them did.

**Cause.** Each upload with large cells and no temporary file holds a stripe in memory while its client sends it, and eight fit. The check at an upload's start asked for a file smaller than a stripe.

**Fix.** It asks for a whole stripe.

**Open.** An upload that has begun keeps its large cells. It could end its extent and continue in one with small cells; that was not attempted.

**Test.** `TestSlowUploadsProceedIfTheSpoolHasNoRoomForAStripe`. `TestKnownIssueSlowUploadsWaitForEachOtherAfterTheSSDFills` is expected to fail.
