# A scrub waited for an extent that its writer never closed

**Found by** a model checking a recorded history, once: see [independent-check](../independent-check.md#the-scrub-that-waited-for-an-open-extent).

**How it showed.** A scrub stood still at an open, staged extent whose lease was being renewed.

**Cause.** If a set's members fail to pack a body, as after a restart of all nodes, the gateway packs it itself. The request to close went only to the
set's members, so a gateway outside the set never got it. Its extent stayed open until it had been idle for 10 minutes. `staging drain` missed it in the same way.
This fits each observation of that run, but no goroutine dump exists to prove that it was the cause there. A decommission is not affected: a Packer closes an extent whose slots have moved.

**Fix.** The scrub and `staging drain` send the request to every node. Repair still asks only the members, and closes the extent itself after 4 s.

**Cost.** One small message to each node, twice a second while a scrub waits.

**Test.** `TestExtentOfAGatewayOutsideTheSetIsClosedOnRequest`.
