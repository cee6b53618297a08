# `node check` passed for nodes that still held the control quorum

**Found by** a model testing decommissions on real processes.

**How it showed.** Just after `decommission start`, the check passed for three of five control voters. Killing them stopped the control group.

**Cause.** It judged by the map's voters. The group's membership follows those one change at a time.

**Fix.** The status marks each node whose vote is moving. While any is, the check refuses every running node that still votes.

**Cost.** Such a check must be repeated, usually after a second. A control leader of the previous release marks no node.

**Test.** `TestNodeCheckRefusesAControlVoterWhoseSuccessorsDoNotVoteYet` in `internal/control`.
