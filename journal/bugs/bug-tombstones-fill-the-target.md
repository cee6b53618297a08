# A purge during a move stopped a full target's replicas, or deadlocked the run

**Found by** a model testing at scale, on real processes, with no fault.

**How it showed.** Clients deleted unmoved versions with keys of 400 to 1,000 bytes. On a full target the replicas stopped with ENOSPC, and every GET got 503.
On a target of the documented size the tombstones filled the catalog, the run stalled for good, and an empty bucket got 507.

**Causes.**

| Cause | Fix |
|---|---|
| A delete was admitted to the last 4 MiB by its opcode, although that of an unmoved version only adds a record. | The dry run measures what a write adds, and that lowers its level. Commands that add rows are refused from a new level, `LevelDepleted`. All of it is in `space_admission.go`. |
| The tombstone index repeated the key, so a tombstone was larger than its record. | From format version 6, keys over 128 bytes are not indexed. The leader scans for their tombstones, and logs the keys. |
| A full set refused every import, even one that changes nothing. Tombstones go only when their range has moved. | An import is judged by what it adds. A run may bring the live records up to the count, with tombstones, at which the set became full. |
| `LevelCritical` was a share of what the reserve last held, and of nothing after a stop. The catalog had 105 MiB and 73 were left, so a follower could not restore a snapshot. | The level follows the catalog's size. |
| Tables that a snapshot pinned counted as free, the leader compacted meanwhile, and its own level did not count. It stopped with 47 MiB pinned. | They count as used, the forced compaction waits, and the leader's level counts in a full group. |
| Clients then purged the target's own versions. The leader dropped the log that a follower needed, pinned its tables for the snapshot, and wrote deletes into its last 4 MiB. | It keeps that log until `LevelDepleted`. Deletes stop at an eighth of the reserve, up to 64 MiB, and slow down while a snapshot pins much. Refusing them then failed `TestSlowVoterOfAFullSetHasRoomForMassDeletes` in 5 of 20 runs. |
| Writes got 507 for a second after the run had completed, until the purge had made room for staging. | They get SlowDown, which SDKs retry, whether the catalog or its staging is full. A large body, which its gateway stages, still gets 507. |

The first three fixes alone left the replicas stopping. Traces of each replica's levels showed the other causes.
Another model read the change. It noted that a depleted set cannot merge a source's stored retries, and so cannot drop that source. They are normally merged at the handoff.

**Rejected.** Purging a tombstone as soon as its source has removed the record: a late import, a proposal that carries the source's page, and a listing each rely on it until the source is dropped.
Admitting every import into slots with tombstones: one delete in each range would let any run take the room for a snapshot.

**Cost.** A target that new versions have filled refuses deletes of unmoved versions with 507, until versions that it holds are deleted or it has more room. Markers are refused earlier than before.
After a range with long deleted keys has moved, the leader scans its partition once.

**Left.** In a harsher test, clients also purged the full target's own versions during the move. In 2 of 3 runs a replica stopped, and no request got 503.
The one that I traced was a follower that needed a second snapshot while its former tables were still pinned. It reopened within a second.

**Tests.** `TestDeletesOfUnmovedVersionsLeaveAFullOwnerItsReserve`, `TestRunCompletesIfTombstonesHaveFilledItsTarget`, `TestFullTargetTakesNoMoreRecordsThanItsTombstonesFree`, `TestFullOwnerTakesTheTombstonesOfItsOwnRecords`,
`TestTombstonesOfLongKeysAreListedInsteadOfIndexed` with two mutations, `TestLevelIsCriticalBeforeTheRoomForACopyIsGone` and `TestPinnedTablesAreNoRoomForWrites`.
