# A set with intact drives refused PUTs while its leader had a stale view

**Found by** a model testing restores on real processes.

**How it showed.** A node missed a new bucket, and led its set after a cold start. PUTs with large bodies got 503 for as long as it could not reach the control leader.

**Cause.** [The check for restored drives](bug-bodies-written-to-restored-drives.md) asked only the control leader for a newer view.

**Fix.** It asks every node at the same time, within the same 2 s. After a restore of all drives every view is old, so the check still fails then.

**Cost.** One call to each node per check, only while the view is behind the catalog.

**Test.** `TestIntactSetWhoseLeaderHasAStaleViewWritesWithoutTheControlGroup` in `internal/control`.
