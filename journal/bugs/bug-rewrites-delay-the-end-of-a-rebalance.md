# Rewrites on one node delay the end of a rebalance

**Open.** Found by [the archive run on 80 machines](../moves-at-the-limits.md#after-the-scored-runs-on-80-machines). Its rebalance had moved the last version after 121 s, and ended after 172.

**Cause.** A source that is over half full rewrites its partly emptied extents before its walk ends. `repair.SourceCompactor` runs all those rewrites on the set's leader, so they share one link's budget, and reached about 55 MB/s.
Ordinary compaction hands each copy to another member (`setWorker.delegateCopy`), but the walk's rewrites do not.

**It may be a regression.** On the same 32 servers, commit 822da7b7 rewrote 0.8 GB and lost 4 s, and 57f90562 rewrote 2.9 GB and lost 47 s. That is one run each. The code of the rewrites did not change between them.
The amount depends on which large bodies lie in the slot groups that the new ownership divides, which differs with each cluster's slot hash. It could also depend on how the load packed its extents, which changed in ebab4f25.

**Intended fix.** Give `SourceCompactor` the same delegation, and compare the rewritten bytes of the two builds over several seeds on one machine.

**Test.** None yet.
