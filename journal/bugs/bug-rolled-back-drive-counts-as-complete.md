# A drive that lacked shards counted as complete, and another one was given up

**Found by** models testing real processes, in two ways.

| Trigger | Result |
|---|---|
| An older copy is mounted over a running node's drive, or the drive is emptied. | `node check` passed for 24 s, and `node replace` of another node lost 8 of 8 versions. With 520,000 extents the next comparison is up to seven hours away. |
| A set loses power during a large PUT, and one drive returns from a snapshot of that PUT. | The PUT got 200 and the set was healthy, while that drive had 2.9 of its 23 MB. |

**Cause.** The verdict came from the last periodic comparison, and a copy has the drive's identity, so nothing started another. An open upload was judged by comparing
the drives' recorded prefixes, which are not synced and had vanished everywhere. And a replacement discarded a working drive at once, so any error of the verdict was final.

**Fix.**

- A running node keeps a changing random value on each drive and in `catalog-dir`, and reads it back by its path. A drive that lacks it is opened again as after a restart, and its control replica stops at once.
- `node check`, evictions and replacements collect `Evidence` first: each node verifies its drives, and each affected set compares all pages and its archive's pieces. A member without it is no survivor.
- The prefixes of an open upload prove something only if m+1 members have not restarted since it began. Syncing each prefix was rejected: it costs every large upload two seeks for each sync.
- A window that the members cannot decode is also read from the set's replaced and evicted drives, by address, so that an evicted node answers. This needs no state for the rebuild, and covers what no comparison can: damaged frames, and a failure during the rebuild.

**Cost.** One unsynced write of 26 bytes every 3 s on a busy drive and on the SSD. The commands list every shard directory of their sets, which takes `node check` from 0.04 s to 6 s at 520,000 extents with warm caches, and wait up to 1.5 s for a silent node.
After restarts of all but m drives during one large upload, `node check` waits for its end. The comparison and the reads of replaced drives need format version 6.

**Limit.** A copy that is under 3 s old and is restored into the same files is found only by the comparison, which does not see staged pieces. A file that is truncated outside the newest 16,384 IDs is found only by the periodic listing.

**Tests.** `TestDriveThatLosesFilesUnderItsNodeDoesNotCount`, `TestDriveNoticesThatACopyHasReplacedIt`, `TestReplacementNeedsAFreshComparison`, `TestDriveRolledBackDuringAnUploadIsIncompleteAfterAPowerLoss`,
`TestReplacedDriveIsReadUntilItsRebuildHasEnded`, `TestStagedBodiesAreReadFromAReplacedNode`, `TestEvictedNodeIsReadAsALastResort`, `TestNodeCheckWaitsForTheRebuildOfTheArchive`.

Another model read the change. It found that a drive's name was resolved twice, so that `./n1:/d` was replaced without evidence, and that a read waited for every replaced drive.
A command now fails unless the evidence covers each set that it changes, and a read ends at the first sufficient reply.
