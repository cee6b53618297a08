# A restore, override or abandonment left dead ends and wrong lists

**Found by** models that followed the disaster procedures on real processes.

| Result | Cause | Fix | Test |
|---|---|---|---|
| The versions of a deleted bucket came back without bodies, and the pool could never retire. | Nothing could name them. | After a loss, each lifecycle scan purges the versions without a bucket, once their hold is released. | `TestVersionsOfADeletedBucketArePurgedAfterARestore` |
| Parts of an upload on an abandoned source counted against the quota for good. | The same. | The same scan purges them. | `TestPartsWithoutAnUploadArePurgedAfterAnAbandonment` |
| A dead node could be neither replaced nor evicted after a restore. | Repair waited for its journal, and counted every member as incomplete. | An extent that the restore has found short is unrecoverable. | `TestDeadNodesCanBeReplacedAfterARestore` |
| A run waited for ever on a body with one bad block and one evicted node. | A read took the evicted member for unreachable. | Its shard counts as missing. | `TestShardOfAnEvictedNodeCountsAsMissing` |
| HEAD reported a restored copy that a restore had lost. | The check skipped tiered versions. | It queues their restore again. | `TestRestoreRenewsTheRestoredCopiesThatItLoses` |
| A retired set's list was gone after a restore of its heir. | The retirement did not wait for the heir's archive. | It waits. | `TestListOfARetiredSetSurvivesARestoreOfItsHeir` |
| `set lost` named nothing after an override. | Only a restore wrote a report. | The leader writes one for each override, and runs the same check. | `TestOverrideListsTheVersionsWhoseBodiesAreLost` |
| "Upload them again, and delete the listed ones" deleted the new `null` versions. | The manual's order. | The order is reversed, and the list marks the IDs that are readable. | `TestLostNullVersionIsMarkedOnceItIsReplaced` |
| `set lost` named 200 versions that a returned SSD had made readable. | The list was never checked again. | Each request reads the listed bodies, their ends first. | `TestLostVersionIsMarkedOnceAJournalReturns` |
| A deposed leader's uncommitted tail blocked `set restore` (by reading). | Logs were compared by index alone. | They are compared by term too. | `TestUncommittedTailDoesNotOutrankTheArchive` |
| A `null` version behind over 100 others survived an acknowledged delete. | The owner's search is bounded by a log entry. | After a loss, the gateway searches the whole history before such a delete. | `TestDeleteRemovesANullVersionBehindManyOthers` |
| It also survived a write of the `null` version. | The same. | After such a write in a suspended bucket, the gateway deletes the `null` versions from before the loss. If that fails, the outcome is unknown. | `TestWriteReplacesANullVersionBehindManyOthers` |
| A restore just after DeleteBucket brought back versions that no request reached. | The bucket's last deletes were not archived yet. | DeleteBucket first waits for every archive that is not suspended. | `TestRestoreBringsBackNoVersionOfADeletedBucket` |

Letting `--force` replace a dead node was not taken: it would also give up bodies that only a node which is down for a while can complete.

**Cost.** In a cluster that has had a loss, each scan asks for the upload of every stored part, and a delete of the `null` version in a versioned bucket reads the key's history.
A write in a suspended bucket then reads the key's versions from before the loss. With `catalog-dir`, DeleteBucket takes one expedited block of the archives, and gets 503 while one fails.
It waits before it locks the settings, so the purge still covers a version that is written and deleted between that wait and the freeze, and a suspended archive. The test of the purge now suspends it.

A model that read the search after a write found that its delete sent an event for the ID `null` after that of the new version. It now sends none, which needs format version 6 (`TestRetriedWriteReplacesAnOldNullVersionWithoutADeleteEvent`).

Another model read the change. It found that an intact extent with one emptied drive and m absent ones could count as unrecoverable, so the drives' listings must now confirm that its end was never written. It also asked for the warning before `release-hold control`.

That test was flaky, and showed that a restore failed at once if its node had just started and had not reconnected to another. It now waits for enough drives.
