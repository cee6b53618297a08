# Technical terms for the metaphors among the identifiers

The list is from a count of the words in all identifiers of product code at commit 9f52cda6. It replaces metaphors, and words with several meanings.
It was applied in one pass while no branch was open. A throwaway program renamed by object, with `go/types`, since the same word means different things in different packages. Comments and file names followed by text.
The program also reported each new name that shadows another. There was one, and it compiled: `holder == member` became `member == member` in the archive's listing, and is now `namedMember == member`.
Older journal entries keep the old names.

These stay: JSON names (each field has an explicit tag, and `test/architecture` checks the released ones), metric names, fault kinds such as `replica_kept`, directory names such as `catalog.kept-*`, and
every text that users see.

| Package | Before | Now |
|---|---|---|
| clustermap, and its users | `Tally`, `SlotTally`, `tally`, `getTally`, `readTally`, `getMinimumTally` | `VersionCounts`, `SlotCounts`, `counts`, `getCounts`, `readCounts`, `getMinimumCounts` |
| control | `Stamp` (type and field), `stamp`, `getHeldStamp` | `StateVersion`, `stateVersion`, `getStoredStateVersion` |
| record | `Value.Stamp` | `Value.WithOwnerFields` |
| replica, catalog, throttle, migration | `Urgency`, `urgency`, `SetMoveUrgency`, `moveUrgency`, `FollowUrgency`, `handleGetUrgency`, `methodGetUrgency`, `maxUrgency`, `urgencyExponent`, `urgencyInterval` | the same with `Priority` or `priority` |
| extent | `holders`, `holderCount`, `holderEnds`, `holderIndex`, `holderRun`, `addHolders`, `demoteSlowHolders`; `holder_index.go` | `journals`, `journalCount`, `journalEnds`, `journalIndex`, `journalSpan`, `addJournals`, `demoteSlowJournals`; `journal_index.go` |
| archive | `Holders`, `holders`, `holder` | `StoringMembers`, `storingMembers`, `member` |
| control | `slotHolder`, `fetchSlotHolders`, `findSlotHolders`, `splitByHolder`, `holders`, `holder` (of slots) | `lastOwner`, `fetchLastOwners`, `findLastOwners`, `splitByLastOwner`, `lastOwners`, `owner` |
| clustermap | `startFromLargestHolders` | `startFromLargestSources` |
| replica | `appendHolder`, `newAppendHolder`, `LogHolder`; `held_appends.go` | `appendDelayQueue`, `newAppendDelayQueue`, `BestLogVoter`; `delayed_appends.go` |
| record | `bodyHolder` | `bodyRecord` |
| s3api | `holdings` | `reservations` |
| catalog, repair, archive, admin, node, fault | `KeptExtents`, `GetKeptExtents`, `HasKeptExtents`, `ReleaseKeptExtents`, `ReleaseKeptExtentsForKey`, their `Op` and `apply` forms, `releaseKeptExtents`, `reportKeptExtents`, `repairedKeptIDs`, `ExtentsKept` | the same with `Retained` |
| repair, extent | `keptTail`, `isTailKept`, `protectKeptTail`, `retainKeptTails`, `keptTailWindowBytes` | the same with `Retained` or `retained`; `retainTails` |
| replica, control, node, admin, fault | `ListKept`, `DeleteKept`, `keptInfix`, `hasKept` | `ListRetainedReplicas`, `DeleteRetainedReplicas`, `retainedInfix`, `hasRetainedReplicas` |
| the same | `DeleteKeptReplicas`, `DeleteKeptCatalogs`, `deleteKeptCatalogs`, `handleDeleteKeptReplicas`, `methodDeleteKeptReplicas`, `UpdateKeptReplicas`, `reportKeptCatalogs`, `reportKeptVoters`, `keptDeletionTimeout`, `ReplicaKept` | the same with `Retained` or `retained` |
| clustermap, catalog, control, migration | `KeptSlots`, `ListKeptSlots`, `MarkKeptSlots` | `DivertedSlots`, `ListDivertedSlots`, `MarkDivertedSlots` |
| replica, control | `HasKeptQuorum`, `hasKeptQuorum`, `KeptQuorumSuffix` | `HadQuorum`, `hadQuorum`, `HadQuorumSuffix` |
| control, importer | `checkRedundancyKept`, `checkProtectionsKept`, `countKeptMoves` | `checkRedundancyPreserved`, `checkProtectionsPreserved`, `countSurvivingMoves` |
| clustermap, lifecycle | `listKeptVoters`, `keptVersion` | `listHealthyVoters`, `oldestSurvivingVersion` |
| record, catalog, importer, replication, s3api | every identifier with `Foreign` or `foreign`, such as `record.Foreign`, `ForeignID` and `OpAppendForeign`; not `rpc.ErrForeignCluster` | the same with `External` or `external`. `Imported` would collide with a move's imports. |
| control | `alignOverriddenSets`, `alignedGenerations`, `needsAlignment`, `planAlignment`, `checkCountedOverridesAligned` | `reconcileOverriddenSets`, `reconciledGenerations`, `needsReconciliation`, `planReconciliation`, `checkCountedOverridesReconciled` |
| catalog/statemachine | `gap`, `gapList`, `gapCache`, and every other identifier with `Gap` or `gaps`; `gaps.go` | the same with `DeletedRange` or `deletedRange`; `deleted_ranges.go` |
| migration | `stretchCutter`, `stretchPart`, `startStretch`, `hasSpaceInStretch`, `stretches`; `stretches.go` | `readRangeSplitter`, `readRangePart`, `startReadRange`, `hasSpaceInReadRange`, `readRanges`; `read_ranges.go` |
| catalog/statemachine | `addFreshRecord`, `deleteFreshRecord`, `isFresh`, `wasFresh`, `fresh`, `maxFreshRecords` | the same with `Recent` or `recent` |

Kept as they are, because they are the field's own terms or the manual's: lease holder, straggler, starvation, sweep, grace period, witness, ticket, receipt, urgent (as a priority), alignment (of bytes),
gap (between bytes or in time), run, walk, piece, override and diversion.
