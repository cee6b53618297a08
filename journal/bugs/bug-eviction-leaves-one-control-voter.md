# Evicting one of three nodes left one copy of the control state

**Found by** a model reading the code.

**How it showed.** On complete nodes, the eviction left one voter, and the other node deleted its replica. With that voter lost too, `cluster recover control` found no replica.
That is a second failure of a 2+1 pool, but without the eviction the override works.

**Cause.** The number of voters was always odd.

**Fix.** Two nodes have two voters.

**Cost.** Until the evicted node is replaced, `status` needs both nodes instead of one particular node. Their sets, and every change of the map, needed both already.

**Tests.** `TestEitherOfTwoRemainingNodesCanRecoverTheControlGroup` and `TestReplacementOfAnEvictedNodeRestoresThreeControlVoters` in `internal/control`.
