# A restarted drive counted as complete although an old shard file was missing

**Found by** a model reading the journal of [rebuild](rebuild.md).

**How it showed.** A shard file is deleted or truncated while its node is down, as a check of the filesystem can do. After the restart the drive counts as complete, also for `node check`.

**Cause.** The comparison that a drive waits for skipped the pages that it had recorded as verified. A listing of all pages followed in the background.

**Fix.** After a restart the drive waits for the listing of all pages. That reads one directory and one table for every 4,096 extents, which was not measured at full size.

A model reading the later fix that skips IDs after a cold start found that "the newest 4,096 files" meant 4,096 IDs, all of which had just been skipped. The comparison now counts extents
(`TestNewestFileIsSizedAlthoughManyLaterIDsAreUnused`).

**Still open.** Sizes are compared only for the newest 4,096 files. An older file that was truncated is found by the next read or scrub, like a corrupt one.
Its size costs a seek: over an hour for the 520,000 extents of a full hard disk, for each restart of a rolling upgrade. Reading the sizes in the background would shorten the exposure, but not end it.

**Tests.** `TestRestartComparesAllPagesAndALeaderChangeOnlyRecentOnes`, which had asserted that the drive did not wait. `TestKnownIssueDriveWithATruncatedOldShardCountsAsComplete` is expected to fail.
