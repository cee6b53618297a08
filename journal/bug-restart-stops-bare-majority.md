# A set without a spare voter stops when one more restarts, or its best log is on a full filesystem

**Found by** models reviewing [voters](racks-and-voters.md) and [deletions](replica-deletion.md). **Open.** All three cases lose no data.

## m voters are down and another restarts

Take A (down), B and C (restarted). Two histories look the same to B and C. In one, A has crashed and C is intact. In the other, B was cut off, A and C committed a write, C
was rolled back and A is now cut off. The second has one bad disk, so its write must survive, and B and C must wait in both. A record on C's other disk cannot tell them apart, because that one may be rolled back too.
`TestEachRuleIsNecessary` in `models/recovery` finds the loss without this rule, and `TestRolledBackVotersDoNotFormAQuorumWithAStaleOne` runs it.
So no fix inside the group is safe. A witness outside it would have to store every acknowledgement.

**Expected failure:** `TestIntactMajorityCommitsAfterOneOfItRestarts`.

## The best log is on a full filesystem at a cold start

The others cannot go on without its tail: one rolled-back voter may have acknowledged it (`TestStoppedReplicaIsNeitherOutvotedNorOverridden`). A safe fix exists: the stopped replica would serve that tail, or a snapshot, from
its read-only files. That needs a new request and a way into a log that bypasses Raft, and was not attempted. Freeing space ends the wait.

The smallest form lets a voter append that tail only if its own log is a prefix of the stopped one. It acknowledges nothing and loses no entry, so Raft's invariants should hold; `models/recovery` would have to show it.
A diverged or truncated log would still wait. `TestStoppedReplicaIsNeitherOutvotedNorOverridden` requires the wait in exactly this state, and would need a replacement.

**Expected failure:** `TestColdStartProceedsWhileTheBestLogIsOnAFullFilesystem`.

## One vote is missing while another moves

With 2m-1 voters a quorum is m, so a write could have m copies and is refused. By the code, the leader removes a node's old vote only once its successor has caught up, and promotes that in its next step.
Gateways repeat the refused write meanwhile, as in `TestOnlyVoterAfterAnOverrideAcknowledgesNoWrite`. The refusal lasts only if the successor fails in between. Accepting the write would give up its protection.
