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

## Three clones that passed that check

**Found by** a model testing the fix on real processes. A clone started if it could not reach its original, predated a change of its address, or resolved its host name to itself.
Stopping the extra process and at once losing a drive made 6 of its 8 acknowledged PUTs unreadable.

**Cause.** Only the clone checked, with its own map and its own resolver. Its peers could not tell two processes of one node apart.

**Fix.** Each handshake states the process's incarnation, and a transport exchanges frames with one incarnation of a node (`rpc/incarnation.go`). The process that answers at the node's
address wins. If none does, the newer one wins, and the older one is refused for good. A refused process exits. The control leader makes the same check before it accepts a location,
and a node that has moved asks it for the map before it claims its address. A process is refused only if another ran during its lifetime, so no restart is, and no check needs a leader.

| Option | Why not |
|---|---|
| The leader ignores a location that comes with an old epoch | It covers only the outdated copy. |
| Only the leader compares incarnations | The clone votes and acknowledges writes until the reply, and for good without a leader. |
| The newest process always wins | A clone would stop its healthy original. |
| A new replica ID after every change of address | A cluster whose addresses have all changed has no leader to admit it. |

**Cost.** After a restart, each peer dials the node once for each of its first connections. If the node's address drops packets, those wait 1 s. Without a leader, a new address is claimed 1 s later.
Peers that disagree can make both processes exit. Processes of earlier releases neither check nor are checked.

**Tests.** `TestCloneThatCannotReachItsOriginalDoesNotVoteBesideIt`, `TestCloneWithAnOutdatedAddressStops`, `TestCloneWithTheHostNameOfItsOriginalStops`, `TestCloneStopsIfOnlyItsPeersReachTheOriginal`.

With five or more voters, [one could still miss the clone](bug-clone-missed-by-a-voter.md).
