# An idle gateway's write to a busy set got 503 if the leader paused

**Found by** a model testing replication on real processes.

**How it showed.** A set applied 480,000 deletes through other gateways, and its leader was paused for 3 s. A PUT through an idle gateway got 503, although a new leader served after 1.1 s.

**Cause.** The request ID held the last position that the gateway had seen, and a set resolves only the last 458,752. The gateway [refreshed it](bug-idle-gateway-writes-to-a-paused-leader.md) only after restarts.

**Fix.** It also refreshes a position that is older than 2 s, at any format version. Before `cluster upgrade`, a gateway that has lost its link to the leader does not, because a relay of c2996e1 would decline that call.

**Cost.** One round trip before a write to a set that has not answered the gateway for 2 s.

**Test.** `TestIdleGatewayWritesToABusySetAlthoughItsLeaderPauses`.
