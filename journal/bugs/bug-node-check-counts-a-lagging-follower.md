# `node check` counted a follower that was still copying a snapshot

**Found by** a model testing replication on real processes.

**Symptom.** In a 2+1 set, a follower was paused until the log had been truncated, and then fetched a snapshot over a slow link. `status` was healthy and `node check` passed for the leader.
Once that was stopped, no write committed. Nothing was lost.

**Cause.** Only a restarted replica reported the role `recovering`, and every assessment of a quorum goes by the role.

**Fix.** A voter also has that role while it fetches a snapshot, and once it has lacked a committed entry for 2 s, until it is within 2 s again. Elections and commits do not use the role.

**Cost.** A follower that stays over 2 s behind under load makes `status` degraded. A follower learns of its lag from the leader, so it can still count for the first 2 s after a pause or a snapshot.

**Tests.** `TestFollowerThatFetchesASnapshotWithoutARestartIsRecovering`, `TestFollowerThatIsFarBehindInTheLogIsRecovering`.
