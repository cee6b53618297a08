# A drive counted as complete while it lacked the shard of an uncommitted extent

**Found by** a model testing crashes of a move's target (1 of 11 runs), and again by a model testing repair, with a large PUT.

**How it showed.** In a decommission onto 4+2, two drives were emptied and rebuilt until `node check` passed. Then two others were emptied.
Moved versions were unreadable, and their sources were gone.

**Trace.** One of six further runs showed it, and kept its logs and a list of the shard files.

| Time | Extent 57, which held every unreadable version |
|---|---|
| 05:09:04.07 | Written and verified on all six drives. Its batch then waits for the throttle. |
| 05:09:04.8 | n4 and n6 are emptied. |
| 05:09:22 to 25 | Every other extent is rebuilt, and `node check` passes. |
| 05:09:26.5 | The throttle is raised. The batch is imported, and removed from its source. |
| 05:09:26.79 | The first repair of extent 57 begins. n6 has an empty file. |
| 05:09:27 | n4 and n8 are emptied. Three shards are left. |

Two scripts then made it repeat without luck in the timing of the faults. With a run that is paused while verified batches wait, two
replacements in a row lost 17 of 400 versions (1 of 2 runs). With a PUT of 400 MiB that stops halfway, they gave a 200 for a body that no GET could read.

**Cause.** Repair neither rebuilt nor counted an extent that no record referenced yet. Its writer had been told that the bytes were durable, and
committed them later without looking again. Between the two, any number of drives could be replaced with the product's approval.

**Fix.** A drive is incomplete as long as it may lack the shard of an extent that can still get a record.

| Extent without a record | Now |
|---|---|
| Open, of a move, a compaction or a Packer | Closed after 4 s, like a referenced one. The late commit is refused, and the writer repeats its bytes. |
| Open, of a client's upload (one slot) | Left open, because a client cannot repeat its bytes. A drive with a shorter synced prefix than another, or without the file, stays incomplete until the upload ends. |
| Closed | Counts until it is dropped, and is repaired if it still exists after 4 s. |

A writer also closes at once an extent that it has left without a synced byte. A second check by the writer was rejected: a pause between that
check and the commit opens the same window. No format or message changes, so the fix holds as soon as a set's leader runs it.

**Limit.** The comparison of prefixes misses a drive that was rolled back to a copy made during the upload, if a power loss has also discarded the newer prefixes of all other drives.

**Cost.** After a restart of a target's node, batches in flight are copied again. After a power loss or a replacement, `node check` can wait for a large upload to end.

**Tests.** `TestDrivesReplacedInTurnLoseNoBodyThatCommitsLater` (fails in all three cases without the fix), `TestDriveThatRestartsDuringAnUploadIsCompleteAtOnce`.
`TestDriveEmptiedBetweenAnUploadAndItsCommitIsIncomplete` had asserted that nothing was pending before the commit; it now requires the drive to be incomplete then too.
