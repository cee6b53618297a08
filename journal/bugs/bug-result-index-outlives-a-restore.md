# The cache of request results outlived a restore

**Found by** a model comparing how replicas apply their log, by reading. It was reproduced on the state machine only.

**How it showed.** After a snapshot, a replica reported an applied write as not applied. Its gateway would have sent it again, and created a second version.

**Cause.** The request journal is keyed by the end of each batch, and replicas form different batches. The cache remembered which range of keys it had read, and a snapshot moved an unread result into that range.
A leader clears the cache when its term ends, so it takes a resolution that ends just after that, then a snapshot and a new term within one request's timeout.

**Fix.** A restore clears the cache.

**Cost.** None.

**Test.** `TestRequestIsResolvedAfterARestoreWithOtherBatches`.
