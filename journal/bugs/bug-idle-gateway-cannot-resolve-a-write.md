# An idle gateway's first write got 503 if its leader failed at that moment

**Found by** the simulation, in 2 of about 1,370 seeds.

**Cause.** A request ID holds the last position that its gateway has seen. After a cold start has skipped positions, the set cannot resolve an ID from before it, so a lost reply became an unknown outcome.

**Fix.** Before a write, a gateway probes the leader for its position if it has none, or a node has restarted since its last probe. That left [two gaps](bug-idle-gateway-writes-to-a-paused-leader.md).

**Cost.** One round trip for each set after a node restarts.

**Test.** `TestIdleGatewayResolvesItsFirstWriteAfterAColdStart`.
