# A move took new SSDs for hard disks

**Found by** a model, in a run on 32 virtual machines. No release had it.

**How it showed.** `status` advised staging for two SSD nodes, and named the target's hard disks as the limit 38% of the time. `TestStagedExtentIsWrittenInFewLargeSyncedRuns` also failed.

**Cause.** 93e8ffa4 synced a new drive's first large background writes, to classify it sooner. We infer that those machines' syncs took over the 2 ms that count as slow. The further syncs were also seeks for staging.

**Fix.** The change is removed. [It had gained](../ends-of-a-move.md#hard-disks-each-change) under a second for each new pool.

**Test.** `TestStagedExtentIsWrittenInFewLargeSyncedRuns` counts the syncs. The classification of such SSDs has no test of its own.
