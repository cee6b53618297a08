# A running clone of a node voted beside its original

**Found by** a model testing copied disks, which saw the clone take over the node's address in the map. The loss was reproduced in process.

**How it showed.** A node's drives were copied, and the copy started at another address. A partition then put the original with one voter and the clone with the other.
Both sides acknowledged a PUT, and one of them was gone afterwards. The partition had to begin before every node had the clone's address, within 0.4 s in the trials.

**Cause.** To its peers a clone is a node that has restarted at a new address. Recovery covers what a replica promised before its restart, not what another process promises after it.

**Fix.** A node whose address differs from the map's first asks that address whether the same node runs there. If so, it refuses to start, or stops and exits.
A node no longer states an address that only its own outdated map confirms, so an original that returns after its clone stops too.
The question is an empty publication, which the previous release answers alike.

**Cost.** If the former address drops packets, a start at a new one takes 1.6 s longer, and so may each request for the map until it has the new address.

**Tests.** `TestCloneOfARunningNodeDoesNotStart`, `TestOriginalThatRestartsAfterItsCloneStops`, `TestOriginalThatWasPausedWhileItsCloneStartedStops`.

**Still open.** A clone that cannot reach its running original starts, because that looks like a node that has moved.
A new replica ID after every change of address would cover a group that has a leader. It was not built: each such restart would become a membership change,
and a cluster whose addresses have all changed has no leader to make one.

A model testing the fix on real processes found two more clones that start, although the original answers. A copy from before a change of the node's address asks the old address,
and the original then exits. A cloned machine that resolves the original's host name to itself has the map's address, so it asks nobody. Stopping the extra process and at once
losing a drive made 6 of its 8 acknowledged PUTs unreadable. Both need the control leader to compare incarnations, a change of the protocol that was not attempted.

**Expected failures:** `TestKnownIssueCloneThatCannotReachItsOriginalVotesBesideIt`, `TestKnownIssueCloneWithAnOutdatedAddressDisplacesItsOriginal`.
The shared host name has no test, because the in-memory network has one host for each address.
