# A paused relay forwarded an abandoned PUT

**Found by** a model testing the [relays around a failed link](bug-partial-partition-of-a-leader.md).

**How it showed.** The PUT committed 70 s later, over the client's next write.

**Cause.** Nothing cancelled the request after its client had left.

**Fix.** The gateway resolves that request in the background, after which the leader refuses it.

**Cost.** One more call for each relayed write that its client abandons.

**Test.** `TestAbandonedPutDoesNotCommitWhenItsRelayForwardsItLate`.
