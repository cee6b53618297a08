# Calls that wait for a source make its owner count as overloaded (open)

**Found by** a model testing a decommission whose source had no quorum, on real processes.

**How it showed.** With 8 GETs a second for moving keys, and as many requests for keys at rest in the target, 265 of 360 of the latter got `SlowDown`.

**Cause.** Each call for a moving key is pending for 10 s. A gateway takes over 32 pending calls, and over twice its replies per second, for a queue at the owner.

**Not merged.** A trial that counted these calls separately refused none of 1,260 requests, but can double the queue of an overloaded set during a run.

**Test.** `TestKnownIssueOwnerWhoseSourceIsDownIsTakenForOverloaded` is expected to fail.
