# Review of staging, diversions, moving votes and import

A review, by a model that wrote none of the code, of everything between 0.1.0 and 0.2.0: first the tests that changed,
then a search for interleavings that lose data or give a wrong answer. Each defect was shown by a failing test before
its fix.

## Defects

### A forced recovery used extent IDs again

The next extent ID is catalog state. After `cluster recover SET` had continued from an older log, the set assigned IDs
under which the drives still held the pieces of lost bodies. A fragment is assumed to be an immutable fact of its extent
and offset, so readers mixed old and new pieces. In `TestWritesAfterAForcedRecoveryDoNotReadLostBodies`, the GET of a
body that was acknowledged *after* the recovery got 500 in 4 of 4 runs. The stripes would have been assembled from the same
pieces. The tail journal of 0.1.0 has the same assumption; staging makes the journals the usual source of new bodies.

A replica now counts the overrides that it accepts. As leader it commits `OpSkipExtentIDs`, which adds 2^20 to the next ID,
at the start of its term and before it opens any extent. The skipped IDs count as dropped, so repair deletes their files.

| Alternative | Why not |
|---|---|
| The command proposes the skip once the set has a leader | Clients that are retrying open extents first. |
| Derive IDs from the membership's generation | An override with a quorum keeps the generation, and an inventory visits every page below the next ID. |
| Ask the drives for their highest ID | A drive that is down may hold a higher one. |

Limits: the count is in memory, so the skip is lost if every overridden replica restarts between the override and the
leader's first entry. Version IDs of the lost entries can still be assigned again.

### A hung leader's replica was deleted

The watchdog closes the replica of a leader whose device hangs. The supervisor took every close without an error for a
vote that had moved, and deleted the replica when the device responded again. It deleted only with a quorum of others, so
nothing was lost at once, but a pause of 8 s spent one of the set's m failures and cost a copy of the catalog. The tests
of hung drives waited only for health, which the copy restores. Obsolescence is now an explicit result
(`TestLeaderKeepsItsReplicaThroughAHang`).

## Suspected, and not a defect

- **A restart of all nodes without their `catalog-dir`**, with the catalogs from before it still on the drives. A cold start
  with every voter present does not ask the control group for the commit index. After the documented change, one node at a
  time, the old replicas know each other's successors and wait (`TestRestartWithoutTheCatalogDirectoryServesNoOlderCatalog`).
  They would not if an operator had *copied* all catalogs of a stopped cluster and kept the originals. That is a rollback
  of more than m members, and was not tested.
- **More than m journals missing for a while.** Repair releases pieces only when every shard is complete, and compaction
  leaves a range that it cannot read, so the bodies return with the directories. By reading only.
- **A client's request stopping a replica.** The leader runs the decoder of the apply step before it proposes, and the
  values that apply derives have no stricter decoder than their encoder. By reading only.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestShutdownWaitsForActiveRequests` | Deleted with the old HTTP server | Weaker; **restored** for `httpserver` |
| `TestRescanDelayIsProportionalToScanDuration` | Ranges for jitter; one check lost its lower bound | Weaker; **restored** |
| `TestDeletesAndAbandonedWritesFreeTheirSpace` | `DeadBytes`, which omits open extents | Weaker; **restored** by requiring that none is open |
| `TestDeadlinesEndStalledConnections` | Deleted with the old HTTP server | Weaker: the timeouts are now net/http's, and no test waits for them |
| `test/clients`, rclone's copy | Passes `--s3-storage-class STANDARD` | Weaker: no longer default settings. The compatibility page states the setting |
| `test/independent`, command timeout | 3 to 5 minutes | Weaker, and its commit gives no reason. It bounds a wait, and decides no promise |
| `test/independent`, availability | Excuses more than m faults of one set, not of the cluster | Stricter |
| `TestOverloadGivesSlowDownInBoundedMemory`, admission tests | Counts follow the new shares | As strict: exact counts, the same memory bound |
| Keep-alive test | Whitespace replaces interim responses | As strict for the new behaviour, in which a slow copy has its version ID only in the body |
| `TestEveryRouteRefusesInvalidCredentials` | Permissions moved to `TestEveryRouteEnforcesItsDocumentedAccess` | Stricter |
| `TestMoveSendsNoRequestToTier` | Ignores the probe object | As strict for every version's object |
| `tiertest` | The outage answers `InvalidAccessKeyId` | As strict: `AccessDenied` has a switch of its own |
| Browser tests | New texts, more steps | Stricter |
| `TestFailedDecommissionStaysFailedUntilARetrySucceeds`, the simulation's wait for redundancy | Allow the failed run as a problem | As strict: it was no problem before, and the first test now requires it |
| `TestFullClusterRefusesWritesUntilVersionsAreDeleted` | Allows `drive_full` too | As strict: any other kind fails |
| `TestStatusIsDegradedWhileARolledBackDriveLacksShards` | `ENOMEM` replaces a blocked write | As strict: a blocked write is now a hang, which would pass for the wrong reason |
| `TestWriterReportsTooFewDrivesAndFullDrives` | Fills m+1 drives | As strict, with `TestFullDriveIsWrittenAroundAndNamed` |
| The two tests of an unreachable target | Replaced by `TestOutageOfATargetListsItsVersionsUntilItReturns` | As strict, and adds the return |
| `TestEveryNodeCopiesAPartOfAHugeBody` | No longer holds leases | As strict: saved segments replace leases, and have their own tests |
| `TestUnknownCommandVersionStopsTheReplica` | Replaced by `TestUnknownEnvelopeStopsTheReplica` | Stricter |
| `FuzzApplyKeyWrite` | Only a valid entry must apply | Follows strict decoding |
| Simulation: checkers and mutations | Two new mutations; the others follow moved code | As strict. A seed draws 2 to 8 of more kinds of fault, so each old kind is in fewer seeds |
| `TestFullPoolsOfManySetsAreRebalancedAndRetired` (new) | Bound of 1.1 from its first commit | Fitted to the result: one seed gives 1.07. It bounds cost, not safety |
| `TestRunSurvivesTheLossOfARack` (new) | Waits for "the run continues" from its first commit | Still requires completion, the proof of emptiness and every body |
| `TestBodyThatIsLargerThanItsSetsRoomGoesToAnotherSet` (new) | Sleeps 5 s after shrinking the drives | Narrower: a drive that fills within its cached usage gives a retryable 503, which no test covers |

The other differences are renames, moved packages and wrapped lines.

## What was read

Read: `extent/staging`; the packer, flush, staged reads and writes, rebuild, writer and reader of `extent`; the journal,
write, repair and inventory paths of `drivestore`; all of `repair`; recovery and membership in `replica`; the catalog's entry
decoding, extents, walk steps, segments, removal log, prefetch and imported versions; diversions and catalog votes;
retirement; the copy, segment and dispatch paths of `migration`; `importer` and its source client, except the survey and
the range queue; routes, authorization, delete, copy and form upload in `s3api`.

Not read: the drive scheduler, `reserve`, the planner, the throttle, listings, tiering, the audit log, the console, most of
`control`'s health code and the CLI. The readers of 0.1.0's formats were read only where they lie in the files above.
The mutations were compared, not run.
