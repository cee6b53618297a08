# A control leader of an earlier release was reported as unavailable

**Found by** a model testing upgrades: with such a leader, `pool add --dry-run` said that the control group is unavailable.

**Cause.** An unknown method counts as a request that was not sent. So the call was repeated for 10 s, and its error then lost its identity. That also defeated every caller's fallback for an earlier leader.

**Fix.** If a node that has just answered as the leader lacks the method, the call ends at once with an error that says so. There is no cost.

**Test.** `TestLeaderOfAnEarlierReleaseIsNotReportedAsUnavailable` in `internal/control`.
