# A restarted drive counted as complete although an old shard file was missing

**Found by** a model reading the journal of [rebuild](../rebuild.md).

**How it showed.** A shard file is deleted or truncated while its node is down, as a check of the filesystem can do. After the restart the drive counts as complete, also for `node check`.

**Cause.** The comparison that a drive waits for skipped the pages that it had recorded as verified. A listing of all pages followed in the background.

**Fix.** After a restart the drive waits for the listing of all pages. That reads one directory and one table for every 4,096 extents, which was not measured at full size.

A model reading the later fix that skips IDs after a cold start found that "the newest 4,096 files" meant 4,096 IDs, all of which had just been skipped. The comparison now counts extents
(`TestNewestFileIsSizedAlthoughManyLaterIDsAreUnused`).

**Truncated files.** An older file that was truncated still passed. We had assumed a seek for each size, or over an hour for 520,000 extents. That was wrong, because a directory's inodes
are neighbours: on an emulated hard disk with a new XFS it took 5,290 seeks. So the limit is gone, and with it a second way to miss a file, in which another drive's old pages used it up.
That comparison now also counts as the drive's full listing; otherwise a change of leader repeated it, for 11 s. Drives that have not restarted are compared first.

**Cost.** A full hard disk is `recovering` for about 60 s after a restart with cold caches, instead of 2 s, and a rolling restart waits that long for each node. An aged filesystem was not measured.

**Tests.** `TestRestartComparesAllPagesAndALeaderChangeOnlyRecentOnes`, which had asserted that the drive did not wait; `TestDriveWithATruncatedOldShardIsRebuiltBeforeItCountsAsComplete`; `TestComparisonOfARestartedDriveDelaysNoOtherDrive`.
