# A set without a spare voter stops when one more restarts

**Found by** models reviewing [voters](../racks-and-voters.md) and [deletions](../replica-deletion.md). **Fixed** for sets with [2m+2 drives](../even-voters.md), and a documented limit of the others. Neither case loses data. A third, [the best log on a full filesystem](bug-cold-start-waits-for-full-replica.md), has its own file.

## m voters are down and another restarts

Take A (down), B and C (restarted). Two histories look the same to B and C. In one, A has crashed and C is intact. In the other, B was cut off, A and C committed a write, C
was rolled back and A is now cut off. The second has one bad disk, so its write must survive, and B and C must wait in both. A record on C's other disk cannot tell them apart, because that one may be rolled back too.
`TestEachRuleIsNecessary` in `models/recovery` finds the loss without this rule, and `TestRolledBackVotersDoNotFormAQuorumWithAStaleOne` runs it.
So no fix inside the group is safe. A witness outside it would have to store every acknowledgement.

**Test:** `TestBareMajorityOfAnOddGroupWaitsAfterOneOfItRestarts`.

## One vote is missing while another moves

With 2m-1 voters a quorum is m, so a write could have m copies and is refused. By the code, the leader removes a node's old vote only once its successor has caught up, and promotes that in its next step.
Gateways repeat the refused write meanwhile, as in `TestOnlyVoterAfterAnOverrideAcknowledgesNoWrite`. The refusal lasts only if the successor fails in between. Accepting the write would give up its protection.
