# Accepted: after a power loss, one emptied node delays its sets by 10 s

**Found by** a model running the independent check.

**How it shows.** All nodes lose power, and one returns with empty disks. Its sets answer 503 for 10.2 to 10.6 s; without the emptied node, they serve after 0.5 s. Nothing is lost.

**Cause.** The node lost its identity with its disks, so to the other voters it is absent. A cold start waits `coldStartGracePeriod` for an absent voter, whose log may be the only one that was not rolled back.
The node gets its identity back from the control group, which may wait for it in the same way.

**Not fixed.** The voters see only that another node listens on its address. That is also true of an intact voter whose address was reassigned, or whose disks are not mounted yet.
Skipping the wait on that evidence would trade 10 s for a risk of lost writes, so it was not tried.

**Test.** `TestSetsServeSoonAfterAPowerLossThatEmptiesOneNode`, an expected failure. It also requires service within 15 s, and every object.

**Accepted,** not fixed. [Guarantees](../../docs/guarantees.md#fault-model) states the behaviour, and `TestSetsServeAfterOneGracePeriodIfAPowerLossEmptiesOneNode` replaces the expected failure.
