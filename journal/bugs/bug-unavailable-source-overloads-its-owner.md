# Calls that wait for a source make its owner count as overloaded

**Found by** a model testing a decommission whose source had no quorum, on real processes.

**How it showed.** With 8 GETs a second for moving keys, and as many requests for keys at rest in the target, 265 of 360 of the latter got `SlowDown`.

**Cause.** Each call for a moving key is pending for 10 s. A gateway takes over 32 pending calls, and over twice its replies per second, for a queue at the owner.

**First fix, since deleted.** A call was refused only if the slots that its set had acquired in the same epoch had a queue too.
The map names no sources, so keys of that epoch which did not need the failed source were still refused.

**Fix.** The owner [names the source at once](../set-budgets.md), so no call is pending there while the gateway waits.

**Tests.** `TestOwnerWhoseSourceIsDownIsNotTakenForOverloaded`, `TestFailedSourceOverloadsNoOtherKeyOfItsHandoff`.
