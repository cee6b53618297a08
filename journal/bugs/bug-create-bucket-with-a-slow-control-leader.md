# CreateBucket got 503 if the control leader took a second to answer

**Found by** a model that created 10,000 buckets on an overloaded machine. Four got 503. Their messages were not kept, so this is the likely cause, not a proven one.

**Cause.** CreateBucket waits only 1 s for current settings, so that rclone's call for an existing bucket is answered without the control group. For a new bucket it then gave up,
where every other bucket change waits long enough for an election.

**Fix.** For a new bucket, it fetches the settings once more, for at most 4 s.

**Cost.** Without a control quorum, its 503 comes up to 4 s later.

**Tests.** `TestCreateBucketWaitsForASlowControlLeader`, `TestCreateBucketFailsWithinTenSecondsWithoutAControlQuorum`.
