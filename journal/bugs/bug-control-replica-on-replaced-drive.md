# The control replica stayed on a replaced drive

**Found by** a model testing drive replacements on real processes.

**How it showed.** After `drive replace` on each node, `status` was healthy and the old drives were spares, but they held the only control replicas. Removing them destroyed
the control group. And when replaced drives worked again after a power loss, nodes opened the stale replicas on those, and the group needed an override.

**Cause.** A node ran its replica on the first drive that had one, and never moved it.

**Fix.** A node opens the replica with the newest log, and deletes the others with the usual proof. A replica on another drive than the map's is stopped, copied and restarted,
when enough other voters are up to readmit it. Rejoining as a learner was rejected: it leaves the group a voter short, and a single voter cannot. Until the move, `status` shows
`control_replica_misplaced`. The drive is not reported as recovering, which would block the replacement of the dead voter that the move waits for.

**Cost.** One restart of the replica for each replaced voter drive. No format changes.

**Tests.** `TestControlReplicaLeavesAReplacedDrive` and `TestNodeOpensItsNewestControlReplica` in `internal/control`.
