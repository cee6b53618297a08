# A hung follower made its leader fill its SSD with log

**Found by** a model testing replicas on real processes.

**Symptom.** In a 2+1 set with SSDs of 400 MiB, a follower restored a snapshot, and its SSD hung later. The leader's log grew to about 250 MiB and left no room for staging. Every upload got 507 in an almost empty cluster. Nothing was lost.

**Cause.** A leader keeps 512 segments for a follower that restores a snapshot, and 32 for one that lags. It never noted the end of a restore, and kept those segments until its reserve was half gone.

**Fix.** The restore ends when the follower has caught up. On a filesystem that is low on space, the log also exceeds 32 segments only while twice its size is available, which covers a hang during the restore.

**Cost.** Under load on a nearly full SSD, a follower may need a second snapshot.

**Tests.** `TestFollowerThatHasCaughtUpFromASnapshotRetainsNoMoreLogThanOthers` and `TestLogForARestoringFollowerTakesAThirdOfLowSpace`. In the original case, the largest sampled log is now 104 MiB, and every probing upload succeeds.
