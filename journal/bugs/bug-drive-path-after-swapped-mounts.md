# After swapped mount points, `status` named the working drive as failed

**Found by** a model testing the operator's tools on real processes.

**How it showed.** A node's two drives exchanged their mount points, and one was replaced. When the other failed, `status` gave the working drive's path, and an empty drive at the right path stayed a spare.

**Cause.** The map kept each drive's first path. The leader inferred a missing drive's path from the others', which fails once two have the same one or a mount point is renamed.

**Fix.** The leader writes changed paths into the map, as it does addresses.

**Cost.** One map change, a `node location change` in the history, after a mount point has changed.

**Test.** `TestBothDrivesAreReplacedInTurnAfterMountPointsAreSwapped` in `internal/control`.
