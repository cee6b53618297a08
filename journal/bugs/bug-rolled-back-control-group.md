# After all drives were restored from a copy, a new bucket served a lost bucket's objects

**Found by** a model testing restores on real processes. It is beyond the fault model, because every drive is rolled back.

**How it showed.** With `catalog-dir`, the drives were restored and the SSDs were not. `status` was healthy, and CreateBucket assigned the ID of a bucket that was created after the copy.

**Cause.** The control log and every node's view went back together. The sets' higher revision of the settings proved that, and nothing compared it.

**Fix.** The leader refuses every change of the settings while a set has a higher revision than its log, and `status` shows `control_rolled_back`. The original drives end that without loss. An override of the control
group also does, and skips the lost IDs. Advancing the counters automatically was rejected: the sets would drop the lost buckets, which the original drives can still bring back.

**Cost.** A new leader's first change waits until each set has answered or counts as down. A set that is down proves nothing, as during a cold start, so CreateBucket gets 503, and is not logged, until every set has answered this leader once.
Other changes are accepted meanwhile, and enough of them can bring the revision level and hide the rollback.

**Test.** `TestRolledBackControlGroupReusesNoBucketID` in `internal/control`.
