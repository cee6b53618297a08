# An import finished without its bodies, and a pass deleted the only good copy

**Found by** a model that tested imports and the disaster procedures on real processes.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| `set restore` during an import | `finish` succeeded, and 40 of 40 GETs got 500. | Passes and comparisons read only records. | Both read the bodies that lie in a damaged extent, and treat an unreadable or absent one as outdated. |
| All SSDs lost just after `finish` | 40 of 40 versions were unreadable, and no pass was possible. | The bodies were only staged, and the records not archived. | `finish` drains every set. A loss since the comparison began voids it. |
| MinIO's tier loses the body of a hidden key | A pass deleted the intact, locked copy. | MinIO answers that GET with `NoSuchKey`. | A HEAD must get 404 too. |
| A control override revives a finished import (by reading) | A pass would delete what clients have written since. | Nothing told their versions from imported ones. | Such a key fails and stays as it is. Imports wait under the control group's hold. |
| `staging drain` with a suspended archive | It exited with 0, and a restore lost 20 legal holds. | The wait for the archive is waived during a suspension. | A drain is not complete then. |
| `tier remove` (by reading) | A restore could revive a task of a tier that is gone. | It decided on unarchived state. | It waits for every archive. |

Reading every body at `finish` was rejected: it would take as long as the import. DeleteBucket does not wait for the archive, which would cost each 3 s and fail on a full cluster. A restore's revived versions are purged instead.

**Cost.** `finish` takes as long as `staging drain` more, and fails while any set cannot drain. A pass sends one HEAD for each absent version, and asks each set for its damage once a second from each node.

**Tests.** Those of `internal/archive/import_test.go`, `TestDrainFailsWhileASetCannotWrite` and `TestTierIsRemovedOnlyOnceItsLastDeleteIsArchived` failed before.

Another model then found that `finish` took over 4 minutes while one node was down, as `staging drain` always had: repair waited that long before it moved a tail away from an absent drive.
A drain now ends that delay for its extents (`TestDrainWaitsForTheTailsThatAnAbsentDriveKeepsStaged`). They become narrow even if the node only restarts.
