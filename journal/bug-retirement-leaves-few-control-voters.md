# After a decommission, two lost drives could stop the control group

**Found by** a model testing decommissions on real processes.

**Symptom.** One node of a 3+2 target died just after the start, before it had a control vote. The run completed with four voters. After a power loss all five nodes returned, two voters with empty drives.
The control group had no quorum, and the set's cold start waited for it, until `cluster recover control`. No version was lost.

**Cause.** A node that is down cannot take a vote, and the draining pool gives up all of its own. Four voters survived one loss.

**Fix.** Every quorum of four includes one of any two, so the better log of two survivors has every committed entry. From format version 4, if exactly half of the control voters answer that they have lost
their state, and there has been no leader for 20 s, the survivors go on by themselves:

1. Those with the other logs durably give up their IDs. The lost voters then have no quorum without the last survivor, even if their drives return.
2. That one starts a generation as its only voter, as in an override, and adds the others.

They still wait if a voter does not answer, if a replica has seen a later commit, or if one of their logs has a later membership, under which the lost voters may have been a quorum.

| Option | Why not |
|---|---|
| The pool retires only once the group is complete | A run would no longer complete without a node that fails meanwhile, which is the more common fault. |
| A retired node keeps its vote | The operator switches it off, and the group is as short. |
| The absent node becomes a voter without a log | It counts as lost in a cold start, and must. |
| The emptied nodes take their former IDs, like drives that were rolled back | They get their identity and their drives' assignments only from a leader. |

**Cost.** Until the second survivor has joined, a command is in one log only. A restart between the two steps, which are under a second apart, leaves the override as the remedy.
Four voters still need three of them running, so `status` keeps naming the absent node under `control_at_risk`. `models/recovery` does not cover this rule.

**Tests.** `TestControlGroupThatARetirementLeftShortSurvivesTwoLostDrives`, and `internal/replica/half_recovery_test.go`.
