# Calls that wait for a source make its owner count as overloaded

**Found by** a model testing a decommission whose source had no quorum, on real processes.

**How it showed.** With 8 GETs a second for moving keys, and as many requests for keys at rest in the target, 265 of 360 of the latter got `SlowDown`.

**Cause.** Each call for a moving key is pending for 10 s. A gateway takes over 32 pending calls, and over twice its replies per second, for a queue at the owner.

**Fix.** A call is refused only if the slots that its set acquired in the same epoch have a queue too: 32 calls, or any after one that took 0.5 s.
A full limit for each kind of call was rejected, because it can double the queue of an overloaded set.

**Cost.** An overloaded set can get up to 32 more calls from a gateway for each epoch whose last call was fast.

**Open.** The map names no sources, so keys that changed owner in the same epoch, but do not need the failed source, can still be refused.

**Tests.** `TestOwnerWhoseSourceIsDownIsNotTakenForOverloaded`. `TestKnownIssueFailedSourceOverloadsOtherKeysOfItsHandoff` is expected to fail.
