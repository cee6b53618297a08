# A snapshot needed room for a second copy of the catalog

**Found by** a model testing replicas on real processes.

**Symptom.** A catalog of 510 MiB was on an SSD of 1,000 MiB. Its node was down for 15 s of overwrites, and never caught up: each snapshot filled the SSD and stopped the replica. The other voters went on.
`status` advised freeing space, although the catalog was all that the SSD held.

**Cause.** A snapshot is written beside the old database, and replaces it in one step.

**Changed.** `status` now names the cause, and the directory to move away while the set's other nodes are healthy. The replica then copies the catalog into the free space.

**Tried.** Deleting a replica that stops for lack of space, after the removal of its vote. That can [leave a set with one catalog](bug-compaction-backlog-exhausts-catalog.md), because the node cannot know that the new copy will fit.
The leader would have to tell it the snapshot's size, which was not built.

**Fix.** The reserve now holds room for a second copy, and a set is full without it: see [catalog-space](../catalog-space.md#room-for-a-second-copy).

**Tests.** `TestVoterOfAFullSetHasRoomForASnapshot` failed 3 of 3 runs before. `TestVoterWithoutRoomForASnapshotRecoversByTheAdviceOfStatus` covers an SSD that is smaller than its peers'. That such a voter needs an operator is open: `TestKnownIssueVoterWithoutRoomForASnapshotStaysStopped`.
