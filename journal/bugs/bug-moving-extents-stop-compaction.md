# Sparse extents in moving slots stopped a source's compaction

**Found by** a model testing at scale, on real processes.

**How it showed.** A rebalance began before compaction had finished with a purge. Later deletes in the slots that the source kept freed 2 of 42 MiB in 70 s.

**Cause.** The policy reads the first 1,024 entries of each list. It skipped those of moving slots, but counted them, so they hid all others until the walk had emptied them.

**Fix.** They are not counted. The policy remembers their slots, so it reads each descriptor once in a run.

**Cost.** During a run, each plan passes the index entries of all sparse moving extents.

**Test.** `TestSparseExtentsOfMovingSlotsHideNoOthers`.
