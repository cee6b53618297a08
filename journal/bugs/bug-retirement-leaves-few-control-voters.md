# A decommission can leave the control group a voter short

**Found by** a model testing decommissions on real processes. **Fixed.**

**How it showed.** One node of a 3+2 target died just after the start, before it had a control vote. The run completed with four voters. After a power loss all five nodes returned, two voters with empty drives.
The control group had no quorum, and the set's cold start waited for it, until `cluster recover control`. No version was lost.

**Cause.** A node that is down cannot take a vote, and the draining pool gives up all of its own. Four voters survive one loss.

| Option | Why not, at first |
|---|---|
| The pool retires only once the group is complete | A run would no longer complete without a node that fails meanwhile, which is the more common fault. |
| The run completes, but the pool is not called safe to power off | Its nodes have deleted their replicas, so keeping them on adds no vote. |
| A retired node keeps its vote | The operator switches it off, and the group is as short. |
| The absent node becomes a voter without a log | It counts as lost in a cold start, and must. |
| Two of four voters recover by themselves | They do hold every committed entry. Built in 36c216c, and undone: it [lost commands](bug-half-recovery-loses-commands.md) and [could block three intact voters](bug-half-recovery-blocks-a-quorum.md). |

**Fix.** The second and third options work together: the run completes, a node of the retired pool keeps its vote, and the pool is not called safe to power off until a successor votes.
If the operator switches it off anyway, it loses the vote after 30 s, like any voter. A pool keeps only votes that it still has, usually one, so with two nodes of the target dead the group can still be a voter short. `status` warns of that.

**Tests.** `TestRetiredPoolKeepsAControlVoteUntilItsSuccessorVotes` has the original power loss, before and after the successor votes. It replaces the expected failure, which powered the old pool off at once.
