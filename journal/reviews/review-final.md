# Final review

A model that had written none of the code took up the findings that the earlier reviews had left open, ran the commands in the
docs, and read the later commits against the five promises.

## Findings of earlier reviews

| Defect | Fix | Test |
|---|---|---|
| **A follower could restore an empty catalog under a valid log position.** A snapshot opened its iterator on another goroutine, and a `Restore` before that excised its keys. | The iterator is the snapshot. It retains its tables until the transfer ends. | `TestSnapshotKeepsItsStateWhenItsStoreIsRestored` |
| A read error in a sparse `Remove` became `ErrSpanChanged`, because the next seek cleared it. | The lookups stop at the error. | `TestReadErrorSurvivesALaterSeek` |
| **A record that failed its digest made its replica diverge**: that replica refused commands that the others applied. The record also failed listings and lifecycle scans, and could be neither moved nor deleted. | See below. | `corrupt_records_test.go`, `TestPlaceholdersStopNeitherLifecycleScansNorMoves` |
| Without a control quorum, each endpoint waited 12 s for an election. | The admin API fails once two probes reach no majority. With 12 endpoints, `status` and `rebalance start` failed in 3.6 s (one run each). | `TestAdminRequestsFailQuicklyWithoutAControlQuorum` |
| `tier remove` read every record twice. | Each set counts the records of each tier. | `TestTierCountsFollowVersionsAndPendingDeletes` |
| Lifecycle read every record each hour, and during a run every moving key from its owner. | A scan may use 1% of a core, but runs at least daily. A run's unchanged keys are merged only if they look due. | `TestLargeSetIsScannedOnceADay`, `TestScanDuringARunReadsNoUnchangedKeyFromItsOwner` |
| ListObjects skipped any number of markers in one request. | After 10 s it returns an opaque `NextMarker`. In a build with a zero timeout, boto3, the aws CLI and rclone followed it through empty pages. | `TestNoKeyIsMistakenForAResumeMarker` |
| `dev up` and `dev env` named removed nodes. | They ask each node. | `TestDevCommandsManageALocalCluster` |

The first two tests failed before their fixes; the others were written with theirs. The lifecycle changes were not measured at scale.
An index by due time would avoid the daily scan, but every PUT would pay for it, and a rule change would rebuild it.

### Corrupt records

| Option | Verdict |
|---|---|
| Stop the replica whenever it reads such a record | If a bug damaged every copy, the whole set would stop, and again at each replay of its log. |
| Copy the one record from another replica through the log | The replica may already have refused commands, so other keys and its counters can differ too. |
| Stop the replica once another voter shows a sound copy; otherwise store a placeholder | Chosen. The placeholder has valid digests, so deletes, listings and the walk need no special case. |

The first form had a worse defect, which its test found: the leader's dry run prefetched the corrupt value into the proposal,
and each sound follower took it for its own and stopped. Apply now ignores a corrupt prefetched record.

Limits: a placeholder that has lost its tier pointer leaves its remote object behind and stays in that tier's count. A listing
still fails if it must read a placeholder as a key's latest version, which happens when a page starts inside that key's history
and in some merges during a move. Deleting the placeholder ends that.

## Later commits

| Defect | Found by | Fix |
|---|---|---|
| `object inspect` reported sound shards as missing. It compared the drives' new logical lengths with file sizes. | running the runbook | It uses the inventory's rule: `TestInspectReportsExactlyTheMissingShards`. |
| The cluster's gauges called a set healthy while `status` showed a drive under rebuild. | reading | A scrape of the control leader asks the sets too, for at most 1 s: `TestStatusIsDegradedWhileARolledBackDriveLacksShards`. |
| Seeds 1 to 24 never ran a delimiter listing, an `If-Match` condition, or a read that a log entry confirms. | a coverage profile | b18e211 added fast disks and such requests. |
| `make test-race` crashed inside the race detector in four packages, and at e6b6ae0 in one of two that were tried. | running the docs' commands | It uses one processor per test process. The four then passed, as the others had before. No race was reported. |

## Are the corrected tests as strict?

| Change | Verdict | Reason |
|---|---|---|
| The linearizability search is pruned (e6b6ae0, 44fdea0) | As strict | It returns Ok only with a complete order in which every transition passed and no operation precedes one that had returned before its call. Pruning can therefore cause only a false alarm. Its new test compares it with a search that shares no code, on legal and illegal histories. |
| Two broken builds accept the redundancy check as their symptom (0b9865a) | As strict | That check fails only if acknowledged bytes are unreadable or differ, which is the harm in question. Two other builds must now lose or revive data, where unavailability sufficed. |
| The simulation sets all clocks forward before the leak check (c6d24c3) | As strict for leaks | The same check has the same timeout. It no longer shows that an intent expires within 5 minutes; `TestUploadThatOutlivesItsIntentLeavesNoRemoteObject` still covers the expiry. |
| The full-disk test waits until one problem is left (c6d24c3) | As strict | The status has gained a true, temporary problem. The same single problem is required in the end, and a healthy status fails at once. |
| The forced recovery's assignments are compared in its first map | As strict | That is the map under test. The rebalance may replace it before the drives have been checked. |
| `TestInventoryFindsAStaleLastStripe` writes its tail without a packer, and heals later (e1facfd, a506b35) | As strict | Only the setup changed, so that the stale stripe is always written. The assertions are the same. |
| The repair queue's length is sampled between inventories (d78e74b) | As strict | The same equality is required. Neither form bounds the queue during an inventory. |
| The independent check allows 30 s, not 10 s, after a lost or old disk | Justified | The fault model counts such a drive until it is rebuilt. The rule counts faulty nodes over the cluster, not in each set, so it says nothing while more than m are faulty anywhere. |
