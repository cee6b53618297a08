# A pool that is restored with the last release answers from its copy (open)

**Found by** a model testing upgrades, on real processes.

**How it showed.** After `cluster upgrade`, all machines of one pool were reverted to snapshots with c2996e1. The other nodes refused them. They elected a leader, and about a tenth of the GETs through random nodes were wrong.

**Cause.** That release takes a refused handshake for an unreachable control group, and its stored map allows it to run.

**Fix.** None is possible here, because only the earlier release's code runs on those machines. With this release on the same copies, they answer 503.

**Test.** None. `TestRestoredPoolAnswersNothingWithoutTheControlGroup` shows that this release answers 503 in that state.
