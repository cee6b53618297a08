# A pool that was stopped as a restored copy served again after each restart

**Found by** a model testing the [comparison of histories](bug-restored-pool-outgrows-its-mark.md).

**Symptom.** It answered 404 for half a second, in which a run moved 600 versions into the copy. After 16 restarts it served for good.

**Cause.** A cold start compared only the mark's index. The history was compared after the set had a leader, and that verdict was kept in memory.

**Fix.** A replica compares the history as soon as it has applied the index of the mark that its cold start fetched, which is before it can lead.

**Test.** `TestDivergedPoolNeverServesAfterARestart`.
