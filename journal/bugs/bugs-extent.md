# Bugs in extents and repair

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `TestRandomFaultsLoseNoCommittedBody` | repair took 30 s per extent while one drive was cut off, and never caught up | only writers and readers probed a silent drive; repair waited for each request's timeout | every repair request is cancelled when its drive stops answering probes |
| `TestWriterKeepsFullParityWhenADriveFails` | a writer needed a full second to leave a stalled disk | the stall limit and the probe interval added up | both are shorter |
| reading the code | repair could release the only good copy of a stripe | it asked only a narrow extent's own drives where the tail starts, but released the tail on all drives of the set | all members are fenced and asked |
| `TestRepairReportsALostStripeAndRebuildsTheOthers` | a rebuilt shard vanished in a power loss | an optimization skipped the directory sync | the last sync of a rebuild includes the file's name |
| `TestEmptyAndRolledBackDrivesAreRebuiltWithoutAnOperator`, and the drive replacement tests | the status showed full redundancy while shards were missing, so stopping m more nodes made objects unreadable | extents that were open when the drive returned were skipped until the next periodic inventory | they are closed, repaired, and counted as pending until then |
| `poolbench serve put-large` | 1.52 to 1.53 bytes on disk per byte in two of six runs without faults | probably narrow extents, after a drive of the saturated disk was taken for slow | background writers wait 5 s for a slow drive; uploads still leave it after 0.6 s, and their extents are widened later |
| `TestRandomFaultsLoseNoCommittedBody` with 400 seeds | some seeds never ended | a writer that reached the catalog but too few drives opened seven extents for each refused body, without delay, faster than repair could close them | repeated failovers back off from 50 ms |

## A rebuilt drive still counted as incomplete

In the independent check, two of a set's six machines were destroyed shortly after a power loss of all nodes, and
`node evict` was refused because "0 working drives would remain". A drive's list of missing shards was refreshed only by the
next full inventory, so a drive that had been repaired counted as incomplete again whenever any other repair was pending.
Such drives are now listed again within seconds. `TestRebuiltDriveIsCompleteWhileAnotherRepairIsPending` reproduces the stale list.
That recheck ignored the queue's backoff. It is gone: a repair now reports which drives confirmed their shard.

## File sizes were taken as proof

The version lost in the [independent check](../independent-check.md) was one instance of a class: inventories and repairs took a
file of the right size as a complete, durable shard. Looking for other ways to produce such a file gave these. Each test failed
before the fix (21e00e9), except where marked.

| Test | What happened |
|---|---|
| `TestDriveReplacedDuringItsRebuildIsRebuiltFromTheStart` | a running repair wrote its later windows to the new, empty drive and reported success |
| `TestPowerLossDuringARebuildLeavesNoUndetectedHole` | the same, after a restart that dropped or tore the earlier windows |
| `TestRebuiltShardThatWasNeverSyncedIsSyncedByTheNextRepair` | the retry found the frames in the page cache, wrote nothing, and so never synced |
| `TestStripesThatWereUnrecoverableAreRebuiltByALaterRepair`, `TestNewLeaderFindsAnUnrecoverableExtentAgain` | only the leader's memory knew of the holes that lost stripes leave |
| `TestDamageIsRememberedAfterAFailedRepairAndARestart` | a fence discarded the drive's damage report before the repair had succeeded |
| `TestDriveEmptiedBetweenAnUploadAndItsCommitIsIncomplete` | an inventory skipped extents that no record referenced yet; with a million extents the next one comes 14 hours later |
| `TestDriveThatLostTheShardOfAnOpenExtentIsIncomplete` | open extents were queued, but the drive counted as a survivor for `node evict` |
| `TestInventoryFindsAStaleLastStripe` (written with the fix) | a late append can give one drive another version of the last stripe, in a file of the same size |
| `TestStatusIsDegradedWhileARolledBackDriveLacksShards` (written with the fix) | `status` asked only about replacement drives |

Two more came from reading. A node with an old map could repair a replaced drive and report success for its successor; the request now
carries the leader's epoch (`TestNodeWithAnOlderMapRefusesARepair`). A writer with an old map could do the same, so newly closed extents are checked every 30 s.

Three designs for the proof were compared on paper:

| Design | Why not, or why |
|---|---|
| Rename after fsync | The name cannot say which version of the last stripe the file has, or how much of an abandoned extent is synced. Readers would try two names. |
| A footer in each shard file | An inventory would seek once per file: over two hours for a million files, after every leader change. |
| A table of synced prefixes per directory (chosen) | One read covers 4,096 shards. A write needs no further sync, because losing an update is safe. |

## Found in the review after that

| Symptom | Cause | Fix |
|---|---|---|
| a set stayed "rebuilding" for good after its only lost version was deleted | the extent kept its lost stripe, and had too few dead bytes for compaction | compaction takes an unrecoverable extent that has any dead bytes (`TestDeletingTheLostVersionEndsTheUnrecoverableState`) |
| a repair of a small extent could miss damage that the scrub had found | it read through the page cache | a fenced shard is read directly (`TestRepairReadsPastThePageCache`) |
| empty shard directories were never removed | | inventories remove them, with their tables |
| a decommission ended up to 15 s late after a node died | it waited for the leases of that node's extents | a set with no slot and no version uses leases of 4 s, and writers renew every second |

## Found by the independent check

| Symptom | Cause | Fix |
|---|---|---|
| a decommission reported 272 failed versions after two targets came back with empty disks; nothing was lost | a drive was replaced between a batch's sync and its verification, and the missing shard counted as differing data | the drive says when its synced prefix does not cover the frame, and the batch is copied again (`TestTargetDriveLostBeforeVerificationDoesNotFailTheRun`) |

## Reports of damage that were dropped

| Symptom | Cause | Fix |
|---|---|---|
| a drive with a corrupt shard counted as complete | the repair queue was full of extents that could not be repaired, and refused the report | the queue has no capacity (`TestDamageIsRepairedWhileManyOtherRepairsKeepFailing`) |
| damage waited for the next scrub | a drive kept 4,096 reports, in memory | it keeps all, on disk (`TestVerifiedPagesDoNotHideLostOrDamagedShards`) |
| a corrupt parity frame that a reader had met stayed unknown | drives send a reconstruction's frames unchecked | the reader has the drive check that frame (`TestDegradedReadReportsTheCorruptFramesOfOtherShards`) |
| new damage waited up to 30 minutes | it inherited the retry delay of the extent's earlier failures | it cancels that delay |
| a run cut short the GET of an overwritten object | it ignored read pins, because the reader of a *moved* version continues elsewhere | every drop passes the pins |
