# The upgrade lost the writes since an override of the last release

**Found by** a model testing the upgrade from c2996e1, on real processes.

**How it showed.** Under c2996e1, a set was overridden from a catalog that lacked a decommission's start and stop. It then acknowledged and served 120 overwrites.
After a rolling restart with this release, all 120 keys returned their older body. With another history and a quick `cluster upgrade`, 62 of 120 new keys answered 404.

**Cause.** The [alignment](bug-override-forgets-handoffs.md) assumes that an overridden set has refused all writes to its outdated slots. c2996e1 takes them, at the old epoch.
The alignment ranked the other pool's older versions above them, or discarded them.

**Fix.** A generation's number shows which release started it. If an earlier release's override left a set with outdated slots that the map assigns to it, the set keeps serving them and nothing is aligned.
`status` reports it, and commands and diversions that would change that set's slots are refused. Another override starts the alignment.

At first, any number above 2^32 counted as this release's. A model reading the fix saw that c2996e1 adds 1 to such a number if it overrides the set again.
This release's numbers are now multiples of 10, so only the tenth such override in a row would pass for one of them.

| Rejected | Why |
|---|---|
| Merge both histories | Version IDs contain the epoch, so the right order needs new IDs. |
| Discard the other set's records | They can hold the only bodies of versions that had moved. |

**Cost.** Until that second override, no other override is aligned either. In a cluster with an earlier release's override, a new control leader refuses changes of that set's slots until it has heard from every set.

**Tests.** `TestUpgradeKeepsTheWritesSinceAnOverrideOfTheLastRelease`, `TestUpgradeKeepsThoseWritesIfThisReleaseHasOverriddenTheSetBefore`, `TestOverrideOfAnEarlierReleaseIsRecognizedAfterOneOfThisRelease`.
