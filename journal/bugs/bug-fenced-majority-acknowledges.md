# A fenced majority behind a partition goes on acknowledging writes

**Found by** a model [reviewing overrides](../reviews/review-stored-state.md). It lies outside the fault model: the operator's statement is false.

**How it shows.** An operator fences voters that are in fact running behind a partition. They keep their leader, and their writes are discarded when the partition heals.

**Cause.** No message of the override reaches them. They see only that a minority is unreachable, and a set must serve writes then. Any rule that stops them, such as a lease from every voter
or from the control group, also stops a set after the loss of one node or of the control quorum. An override must itself work without those. So the cluster cannot fence them; only switching them off does.

**What was fixed.** Their leader now yields at its first poll of the new generation, and [cannot append to its logs](bug-earlier-override-wins.md).

The command now [needs a majority of the nodes or `--powered-off`](../override-authority.md), and the other side's [catalogs are kept](../kept-replicas.md).

**Test.** `TestCatalogsOfAFencedMajorityThatStillRunsAreKept`. It replaces an expected failure, which demanded that two of three voters stop without the third.
