# An override in a rolling upgrade was not aligned, and a rollback then lost writes

**Found by** a model testing the [fix for an earlier release's override](bug-alignment-of-an-earlier-override-loses-writes.md), on real processes.

**How it shows.** A set runs this release, and the control voters run c2996e1. The set is overridden from a copy that lacks a decommission's start and stop. 38 of 120 PUTs get 503 while `status` lists no problem.
A rollback, which the manual excludes after an override, ends the 503s. After the next upgrade, 36 of 120 keys that were overwritten since return their older body.

**Cause.** The old control leader aligns nothing. The generation shows which release started it, but not that c2996e1 has led the set since and taken writes to outdated slots. So the later alignment hides those writes.

**Fix.** In a cluster that has had a run or has a diversion, this release refuses to override a set while any running node has an earlier release.
A check of only the map's control voters let the override pass in some test runs, and any node can get a vote later.

A node of c2996e1 makes no such check. But it first asks each member of the set for its build, and gives up if one does not know that method. This release describes its build under a new method,
and answers the old one as unknown. So one running, upgraded member stops the command before any replica has heard of it. In case that answer is lost, an upgraded replica of a set also refuses
an override that lacks this release's mark. The old replicas then proceed as if it had missed the request, and start [a generation of their own kind](bug-alignment-of-an-earlier-override-loses-writes.md).

| Option | Why not |
|---|---|
| Only the replicas' refusal | In a mixed set, the old replicas accept the override. |
| The same refusal for the control group | It has no slots to align, and c2996e1 changes its nodes before it asks the replicas. |

**Cost.** Such an override needs a restart of the old nodes first. A node that is down is not checked. An old node is refused even in a cluster that has had no run.
Its error is fixed, and wrongly says that the upgraded member runs the previous release. This release's CLI, `status` and that member's log say to send the command to an upgraded node.

**Tests.** `TestOverrideIsRefusedWhileControlVotersRunTheLastRelease`, `TestNodeOfTheLastReleaseCannotOverrideAnUpgradedReplica`, `TestNodeOfTheLastReleaseOverridesNoReplicaOfAMixedSet`,
`TestReplicaThatRecordsOverridesRefusesOneFromAnEarlierRelease`.
