# "Safe to power off" appeared while a GET still read the pool

**Found by:** a model reading the journal.

**How it showed:** In a test on complete nodes, a decommission ended 0.6 s after a GET of an overwritten version began, and was safe to
power off. It was also safe while the gateway of such a GET was paused.

**Cause:** A gateway reported the read only after a second, the report expired after 3 s unless it was renewed, and the control leader
ignored a node that was down or had not reported yet.

**Fix:** Each node's report lists the sets from which it reads without knowing of the version's move or deletion. After the final scan the
leader polls every node, and ends the run only when none that answers lists a set of the pool. The fault now lasts as long as its read, and
that of a node that is down counts until its leases end. A node that falls silent before it has learned of the deletion
reports nothing, so the run also waits while a node that is down has a lease at a voter of the pool.

**Cost:** A decommission under reads ends up to about a second later, or as late as it takes to declare a silent node down.
If a node is lost during a large GET from the pool, the run ends no sooner than 75 s later.

**Test:** `TestDecommissionWaitsForTheReadLeaseOfASilentGateway`,
`TestPoolIsNotSafeToPowerOffDuringAGetThatHasJustBegun` and `TestPoolIsNotSafeToPowerOffWhileTheGatewayOfAGetIsSilent` in
`internal/control`.

A model that reviewed the fix found that a GET whose bucket was deleted then held up the run, because only a deleted key or version counted
as a deletion (`TestReadInADeletedBucketDoesNotHoldUpADecommission` in `internal/objects`).
