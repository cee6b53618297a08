# Notification rules made a new pool unusable, and a decommission then stopped the cluster

**Found by** a model testing the documented limits, on real processes, with no fault.

**How it showed.** With 100 rules in each of 1,500 buckets, a new set never got its settings. `decommission start` succeeded, every request got 503, and the stop was refused.

**Cause.** A set took its settings in one log entry. The bound on that assumed 300 bytes for a bucket, which had since gained its rules. The start did not check that the sets could acquire slots.

**Fix.**

- From format version 6, a set's leader logs a large delta in pages, from its own node's settings. One sender cannot be interrupted by another, and the last page applies all, so no request sees a part. A restore logs the same pages.
- Below version 6, the control leader refuses a change that one entry would not hold. The rules no longer count against the limit on keys.
- A start waits until every set has the current settings, and is otherwise refused.
- A node's replicas share the decoded rules with its own settings. With twelve drives it would have held thirteen copies.

Refusing the rules alone was rejected: it breaks the documented 100 rules for each of 10,000 buckets, and helps no cluster that has them.

Another model read the change. It found that a depleted catalog refused the pages, and so a revocation. They are now admitted like any settings.

**Cost.** A set stores the pages until the last. A start can wait 15 s longer for its refusal.

**Tests.** `TestSetGetsSettingsThatExceedALogEntry`, `TestSetAppliesOnlyAllPagesOfOneTransfer` with two mutations, `TestNotificationRulesExceedOneDeltaOnlyFromFormatVersion6`, `TestReplicasOfOneProcessShareLargeSummaries`.
