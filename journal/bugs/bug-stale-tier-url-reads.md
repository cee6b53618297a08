# A node with a tier's old URL reported intact versions as lost

**Found by** a model testing tiers on real processes.

**Symptom.** A gateway that had missed `tier add` answered 403 `InvalidObjectState`, which clients do not retry, for versions at the new URL.
A scrub on such a node listed intact versions as lost, and passed versions that only the old URL had.

**Cause.** The tier's `NoSuchKey` was believed without asking whether the node's settings of the tier were current.

**Fix.** Before a read or a scrub reports a missing, archived or denied object, it reads the settings revision of the key's owner. If that is newer
than the one it used, the read gets 503 and the scrub pauses. A scrub also pauses while its own set has newer settings than its node.

**Cost.** One catalog query for each such answer. A stale node answers 503 for an object that is really lost.

**Tests.** `TestStaleGatewayReportsNoLostObject` and `TestStaleLeaderScrubsNoOldURL` in `internal/lifecycle`.
