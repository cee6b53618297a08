# One source without a quorum failed the batch deletes of other keys

**Found by** a model reading the fix of [the memory of batch deletes](bug-batch-delete-memory.md).

**How it showed.** In a test with two sources of one owner, one of them paused, a batch of more than 256 keys got 503 for keys of the working source too.

**Cause.** After one delete has timed out, the batch fails those with the same route at once. A route had the owner and the slot's epoch, but one handoff gives an owner slots of several sources.

**Fix.** After an owner's first failure, the batch reads its slot table, and the route includes the slot's sources. If the owner does not answer either, all its slots are alike.

**Cost.** A batch that meets an unavailable owner takes 2 s longer.

**Test.** `TestBatchDeleteFailsOnlyTheKeysOfAnUnavailableSource`.
