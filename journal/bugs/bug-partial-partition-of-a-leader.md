# One failed link made a set's keys unavailable for as long as it lasted

**Found by** two models, one checking a recorded history and one testing moves, both with firewall rules between single nodes.

**Symptom.** A gateway that could not reach a set's leader answered 503, while `status` said `healthy`. If the leader of a move's target could not reach the source, every gateway did.

**Cause.** The leader had its quorum, so nothing replaced it, and calls went only directly to their node.

**Fix.** After a failed catalog call, the caller probes that node directly and then through up to seven others. While only a relay reaches it, calls go through one,
and after 15 s `status` reports `link_down`. Relays already sent each request at most once, and now accept all three catalog methods. Those of format version 3 accept only key operations.
Handing leadership over was rejected: two gateways with different failed links would pass it back and forth.

A model testing the fix found three gaps: [read leases](bug-read-leases-not-relayed.md), [an abandoned PUT](bug-relay-forwards-an-abandoned-put.md) and [a forgotten relay](bug-working-relay-is-forgotten.md).

With two whole pools cut from each other, it then saw no 503, but still [stalls of up to 10 s](bug-slow-relay-declines-a-failed-link.md).

**Cost.** A node that calls a dead one sends up to six more probes a second. The first requests after a link fails still wait 5 s for its connection's timeout.

**Tests.** `TestGatewayServesWithoutItsLinkToTheLeader`, `TestOwnerServesWithoutItsLeadersLinksToTheSource`, `TestStatusNamesAFailedLinkToALeader`.
In `TestDeposedLeaderDoesNotMissAVersionThatMovesAfterItsBarrier` the deposed node can now reach its successor, so from format version 3 the test also accepts the version. A false 404 still fails it.
