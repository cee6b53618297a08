# A gateway forgot its working relay

**Found by** a model testing the [relays around a failed link](bug-partial-partition-of-a-leader.md).

**How it showed.** Between two pools that were cut from each other, a check often found no relay.

**Cause.** Each check drew its candidates anew.

**Fix.** The working relay stays a candidate, beside random members.

**Cost.** None.

**Test.** `TestGatewayKeepsItsRelayIfFewNodesReachTheLeader`.
