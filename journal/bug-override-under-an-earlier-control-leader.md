# An override in a rolling upgrade was not aligned, and a rollback then lost writes

**Found by** a model testing the [fix for an earlier release's override](bug-alignment-of-an-earlier-override-loses-writes.md), on real processes. **Open** if the command goes to a node of c2996e1.

**How it shows.** A set runs this release, and the control voters run c2996e1. The set is overridden from a copy that lacks a decommission's start and stop. 38 of 120 PUTs get 503 while `status` lists no problem.
A rollback, which the manual excludes after an override, ends the 503s. After the next upgrade, 36 of 120 keys that were overwritten since return their older body.

**Cause.** The old control leader aligns nothing. The generation shows which release started it, but not that c2996e1 has led the set since and taken writes to outdated slots. So the later alignment hides those writes.

**Fix, in part.** In a cluster that has had a run or has a diversion, this release refuses to override a set while any running node has an earlier release.
A check of only the map's control voters let the override pass in some test runs, and any node can get a vote later.

A node of c2996e1 makes no such check, and asks the replicas directly. A refusal by the replicas was not built: they know neither the other nodes nor their releases.

**Cost.** Such an override needs a restart of the old nodes first. A node that is down is not checked.

**Tests.** `TestOverrideIsRefusedWhileControlVotersRunTheLastRelease`; `TestKnownIssueNodeOfTheLastReleaseAcceptsAnOverrideThatNoLeaderAligns` is expected to fail.
