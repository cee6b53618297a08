# Read leases were not relayed

**Found by** a model testing the [relays around a failed link](bug-partial-partition-of-a-leader.md).

**How it showed.** A GET of an overwritten version could be cut short.

**Cause.** Its lease went only directly to the leader.

**Fix.** Leases take the same path as other calls.

**Cost.** One more hop for a lease while its link is down.

**Test.** `TestReadLeaseReachesTheLeaderThroughARelay`.
