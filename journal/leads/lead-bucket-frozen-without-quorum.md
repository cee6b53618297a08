# A bucket stays frozen if the control quorum is lost during its DeleteBucket

**Raised by** a model reading the code. **It lasts only as long as the outage.** The first act of every control leader, also after an override, is to end the freezes in its state.

Until then the bucket refuses writes, and a timeout would be wrong. A set cannot tell a freeze that will be undone from one whose deletion the
absent voters have committed, and in the second case a write that it acknowledged would be lost. Only a bucket that was found empty is frozen.

**Test.** `TestFreezeOfABucketEndsWhenTheControlQuorumReturns` in `internal/control`.
