# Tests that checked less than they seemed to

| Test | Problem | Cause | Change |
|---|---|---|---|
| `TestUploadsFollowAPowerLossWithFullJournals`, `TestUploadsFollowACrashWithFullJournals` | 16 of 40 seeds injected no fault. The first rejected only `SlowDown`. | A seed whose first pool had no SSD returned early. | That pool always gets SSDs, without a draw from the seed's generator. The fault waits until a journal is three quarters full, and any error fails. |
| none | The fix for [uncommitted extents](bug-uncommitted-extent-loses-shards.md) had no test with a decommission. | | `TestDecommissionLosesNoVerifiedBatchWhileTargetDrivesAreReplacedInTurn`. With the fix reverted, moved versions were unreadable in 3 of 3 runs. |
| `TestMoveToADegradedTargetSurvivesFurtherDriveLosses` | Once, a shard file vanished between its listing and its truncation. | The kill makes the walk abandon its first extents. In a traced run, the set dropped 7 of 53 files one to two seconds after the run's end. | The node is paused meanwhile, so no new file escapes either. At least one file must be truncated. |
| `TestConsoleFollowsADecommissionOnARealCluster` | Once, the run had completed before the page could show "The run continues". | 12 MiB at 512 KiB/s take 24 s, and a dozen browser steps had to fit into that. | 64 KiB/s until the first percent, and then 4 KiB/s. |

A first version of the console's fix failed in 1 of 2 runs: two steps waited for the progress to change the page, which at 4 KiB/s can take over a minute. They now cause that change by a pause and a resume.

**A false report of a lost remote object.** If a version was deleted during its restore, the restore logged that its remote object was lost. The reader had already
classified the 404 as `ErrDeletedDuringRead`, and the task ignored that. It now ends quietly, and retries if the lookup of the version has failed.
`TestRestoreReportsALostObjectOnlyIfItsVersionExists` failed before.

**Left as they are.** Three sleeps in `import_sources_test.go`. Two outlast a timeout of the product, which load only lengthens. The third makes an overlap likely, and the test passes without one.
