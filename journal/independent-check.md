# The independent check

`poolbench` and the simulation share one checker, which was written beside the server. `test/independent` is a second
one. A model that wrote no product code, and did not read that checker, wrote it from the documentation and S3's semantics.

## What is promised

| Source | Promise | Rules of `independent check` |
|---|---|---|
| Promise 1 | Acknowledged writes and deletes survive and stay visible | `lost-version`, `unexpected-version`, `body`, `etag` |
| Promise 2 | Same IDs, order, times, metadata and marker status; no duplicate | `version-id`, `version-order`, `key-order`, `modification-time`, `metadata`, `latest-flag`, `duplicate-version` |
| Promise 3 | Removal only after verification | `unbalanced-account`, `audit-failed`, `unreadable-version` |
| Promise 4 | Start and stop need every node; a refusal changes nothing | `missing-acknowledgement`, `refusal-had-effect` |
| Promise 5 | Reads return the latest version | `not-linearizable` |
| Architecture | One request creates at most one version; conditions and tags hold across pools | `not-linearizable` |
| Failure handling | 503, never an older version or a false "not found" | `not-linearizable`, `unexpected-status` |
| Failure handling | Old and empty drives are rebuilt; any m drives may be lost | the audit runs with m other nodes of each set off |
| Failure handling | A set serves reads and writes with any m drives gone | `unavailable` |
| Failure handling | Dead nodes can be evicted and replaced | `eviction-refused`, `replacement-refused`; the audit needs the replacements' shards |
| Repair | Every shard is rebuilt without an operator | `damaged-shard`, `scrub-incomplete` |
| Tiering | A tiered version keeps its ID, ETag, time, metadata, tags and body, and moves with its key | all rules above |
| Tiering | Deleting a tiered version deletes its remote object, also if it has yet to move | `independent audit-tier`, below 1 MiB |
| S3 | The reply to a delete names the version, and says whether it is a marker | `not-linearizable` |
| Staging | An acknowledged body survives power loss, and the loss or rollback of m SSDs | all rules above; every server has a `catalog-dir` |
| Racks | A set survives a rack that holds at most m of its drives | `unavailable` |
| Repair | Up to m full drives are written around | `unavailable` |
| Object Lock | Holds and retention stay with their version, and only they refuse a delete | `not-linearizable` |
| Tiering | Expiration spares locked and the newest noncurrent versions, and adds one marker | `expired-too-much`, `not-expired`, `unexpected-version` |
| Tiering | A restored copy moves with its key, and is freed at its expiry | `restore` |
| Changelog | Data of 0.1.0 opens as it is, and a run in progress resumes | all rules above |
| Import | IDs, order, times, ETags, parts, checksums, headers, metadata, tags and locks are kept; every operation takes the old ID | `independent compare` |
| Runbook | After a start, no version lands on the draining pool | `write-to-draining-pool` |
| Runbook | A run completes despite failed nodes | `run-failed`, `decommission-incomplete` |
| Runbook | A pause or a closed window halts a run, also with a node down, and the run continues afterwards | `not-paused`, `independent pause` |
| Runbook | The report sums every decommission run of its pool | `incomplete-report`, `unbalanced-account` |
| Runbook | The sets serve without a node that `node check` allows to stop | `unavailable` |
| Deployment | An upgrade is rolling, in mid-move too, and can be rolled back until `cluster upgrade` | all rules above, under `run-upgrade.sh` |
| Failure handling | A pool whose SSDs are all copies waits, and loses nothing once the originals return | all rules above, under `run-operator.sh` |
| Changelog | Refusals: an eviction without `--yes` or `--force`, an override of a healthy group, a missing `catalog-dir`, an old binary | `run-operator.sh`, `run-upgrade.sh` |
| Import | `import compare` passes an equal bucket, and names a missing key | `independent compare` |
| CLI | Exit status 0 is applied once, 1 is not applied; progress never decreases | `command-outcome`, `run-regressed` |

`unavailable` exempts a request if its own node, or more than m nodes of one set, had a fault during it or in the
10 s before (30 s after a lost or old disk). `fault-not-covered` judges the test: a fault counts only if a status showed new moved
versions at most 5 s before it, and no stop had returned since.

Not covered here: an accepted `cluster recover`, `cluster release-extents`, a window that opens by the clock, a pause of over a minute,
imports from other stores than MinIO, the refusals of `import start`, governance retention and its bypass, delimiter listings, bit flips, more than m full drives, the 2 s bound on stalls, leaked local
space, bodies above 21 MiB, and the half of promise 3 in which a target differs. [docs/guarantees.md](../docs/guarantees.md) and
[docs/failure-scenarios.md](../docs/internals/failure-scenarios.md) name other tests.

## Workload

Five buckets (versioned, suspended, resumed, unversioned and locked) get PUTs from 0 bytes to 20 MiB, multipart uploads, markers,
version deletes, batch deletes, copies between keys, tag changes, conditional writes, whole and ranged reads, and paged listings. Bursts send one key through four
random nodes at once, and one version ID is deleted through two. Every 2 s, four parts of an upload are sent together and read back at once. No write is retried. A lifecycle rule moves the versions under ten prefixes to a tier, which is a second cluster or MinIO.
Some of those are restored. A sixth bucket has expiration rules, with days of 5 s, and one writer for each key.
The operator stops and starts a run about every 5 s, one in five during its first copies, in three phases: a rebalance onto pool-3;
a decommission of pool-2 that a rebalance reverses each time; a decommission of pool-1, which then completes.

## Import

`independent fill` writes four buckets to MinIO, through every versioning state: bodies of 0 bytes to 20 MiB, multipart uploads with
unequal parts and gaps in their numbers, four checksum algorithms, every stored header, tags, locks, markers, 33 unusual keys, a history
of 1,100 versions, and keys that MinIO's listing hides. `independent import` changes them about 100 times a second during the passes.

`run-import.sh` at 39f25fb killed nodes 12 times, three of them at once, and then decommissioned the pool. The comparison found no difference in
about 9,400 versions and markers, nor after 2,283 changes by their old IDs. Its first run had reported three kinds of difference:

| Difference | Cause | Change in the comparer |
|---|---|---|
| A CRC64NVME checksum and `x-amz-checksum-type` that the source lacks | The import adds that checksum, as a PUT does. This MinIO never sends the type. | The added checksum must be that of the source's body. |
| GetObjectLegalHold gives `OFF` for a version that never had a hold, and MinIO an error | Native versions answer alike. | It compares the header of every version, and this request only where there is a hold. |
| 5 null markers only at the source, after the same deletes in both stores | Asked to delete a null marker, MinIO writes a new one. Four plain requests reproduce that. | It does not send that delete. |

One pass ended as `failed` because a client overwrote a null version between its listing and its GET. The next pass copied it.

## The checker can fail

Unit tests modify a correct history and expect the matching rule. Two broken builds of 48a9388 also ran under `run-local.sh`:

| Build | Reported |
|---|---|
| The walk drops delete markers | 1,447 `lost-version`, 453 `not-linearizable` |
| A start or stop tolerates one missing node | 1 `missing-acknowledgement` |

In another run, 512 KiB of one shard file were zeroed on a node that was off during the audit. That gave 1 `damaged-shard`.

### Coverage of unread deletes, hedges and cells

The check passed at ed16bc0, but read neither a delete's reply headers nor the tier, and never sent equal parts together.
With those added, one `run-local.sh` of a build that logs each new path counted:

| Path | Count |
|---|---|
| Deletes by ID that commit during the source read (of markers) | 615 (138) |
| Remote deletes that an import queues, counted on each replica | 1,070 |
| Listing pages; followers' pages used; refills | 7,878; 386; 60 |
| Stripes staged as cells (from two bodies); restaged after a fault | 167 (39); 11 |
| Reservations for uploads | 327 |
| Pieces of deleted files freed as background work | 1,869 |
| Ranges walked in key order; in extent order | 1,717; 472 |

Three more runs had these defects, two or more in each:

| Build | Reported |
|---|---|
| An unread delete ignores the source's record | 114 `not-linearizable` |
| An import queues no remote delete | 42 `leaked-remote-object` |
| A follower's page ignores later writes to its keys | 7 `lost-version`, 3 `unexpected-version`, 5 `not-linearizable` |
| One byte of each parity cell is wrong when it is copied to the shard | 21 `body`, 18 `unreadable-version`, 4 `run-failed` |

### The wait for a moved version

`independent wait` needed a moved version in a run's first 3.5 s, because every run was stopped at 5 s. No document promises that, and the test's own
throttle prevents it: three batches of a second each share a fixed rate, so they end together, and a status is up to a second old.

| Commit | Throttle | Runs | First moved version in `status` |
|---|---|---|---|
| ed16bc0 | `auto` | 9 | 0.6 to 1.5 s |
| ed16bc0 | fixed | 39 | 0.5 to 4.2 s |
| 90f35c8 | fixed | 17 | 0.3 to 3.3 s |
| 825a4cc, run beside 90f35c8 | fixed | 14 | 0.1 to 1.4 s |

The recorder now keeps a run until 3 s after its first moved version. A fault still needs a newly moved version within 18 s, and 1.5 s before the stop.
`run-local.sh` now also requires a kill in mid-move in each phase. The new form is weaker in one respect: it accepts a first move after 3.5 to 18 s.
Another model reviewed the change, and noted that slow starts had covered a stop before the first move by accident. One run in five is now stopped that early.

## Mistakes in the checker

| Symptom | Cause | Change |
|---|---|---|
| 48 `etag`, 1 `command-outcome` | It looked for a multipart ETag in a header, and for an operation ID in the output of `start --wait`. | It reads the XML, and starts without `--wait`. |
| 6 `search-timeout` | The order of concurrent writes was known only at the last listing, so the search was exponential. | The final listing prunes the search, and tag replies must name the right version. The same history then passed in 2 s. |
| 1 `latest-flag` | Page 1 ended at the latest version, a client deleted it, and page 2 correctly began with the new latest. | A second flag is accepted only at the start of a page, and only if a delete was sent for every version above it. |
| 1 `latest-flag` at 16f71b0 | The same race on a null version. The recorder missed the page boundary, because it expected the marker `null` and the server sends the position. | It marks the last entry of each page. An exemption for the marker `null`, which never applied, is removed. |
| 1 `unavailable` when that new rule was tried on the history of abb1e25 | It allowed 10 s for any recovery. Two members of a set were cut off 14 s after two others had returned with old disks, which is more than m. | A lost or old disk counts for 30 s. |
| 3 `missing-acknowledgement`, 1 `command-outcome` | It took the newly added `scrub start` for the start of a run. | It excludes that command. The same history then passed. |
| Three servers stayed down | `node.sh` restarted them before the killed processes had released their ports. Later faults then exceeded the fault model, and the run was abandoned unchecked. | It waits for every thread. |
| 625 `unavailable`, 2 `fault-not-covered` at ebde34d | One restart still failed with `address already in use`, probably because a listing of threads omits live ones while others exit. The server stayed down for 56 s without an outage mark. Stops were correctly refused meanwhile, so two faults found no new run. | It waits for the process's thread count. With the false end mark removed from a copy of that history, no `unavailable` remains. |
| 2 `missing-acknowledgement` | The shell that had started the script in the background exited during a pause. The kernel then sends SIGHUP and SIGCONT to an orphaned process group's stopped member, and the server's log shows it running 5 s before its mark. | None. The script must stay in the foreground. |

## Runs

| Commit | Cluster | Faults | Operations | Acknowledged writes | Unknown writes | Starts and stops (refused) | Violations |
|---|---|---|---|---|---|---|---|
| b99c68a | 9 local processes, 2+1 | 3 each of: a pool paused below quorum, old disks, an empty disk, all killed | 116,116 | 52,165 | 136 | 41 (1) | 0 |
| 38e924c | 18 local processes, 4+2 | in each phase: kills, pauses of the control leader and of up to a whole pool, 2 old disks, 2 empty disks, all killed; then 2 nodes evicted | 332,628 | 151,129 | 195 | 129 (13) | 0 |
| 16f71b0 | the same | the same | 332,725 | 151,665 | 200 | 131 (11) | 1, the recorder's mistake above |
| 4991145 | the same | the same | 330,998 | 150,572 | 230 | 123 (11) | 0 |
| 7413744 | separate machines | see below | 899,159 | 424,175 | 432 | 102 (8) | 1: `decommission-incomplete` |
| abb1e25 | separate machines | the same | 874,470 | 413,243 | 432 | 97 (7) | 1 unreadable version: `audit-failed`, `unreadable-version` |
| e6b6ae0 | separate machines | the same | 869,735 | 410,709 | 455 | 98 (6) | 0 |
| 51ffead | separate machines, 1 core each | the extended plan, which ran late | 460,663 | 216,006 | 309 | 132 (10) | 0 of the cluster; 10 `fault-not-covered` |
| 0b42e80 | 9 local processes, 2+1 | `run-local.sh` | 53,432 | 24,138 | 21 | 30 (4) | 0 |
| 6363fb6 | separate machines | the extended plan, 36 of 36 covered | 1,045,154 | 493,632 | 503 | 126 (14) | 3 `run-failed`, from one batch |
| ebde34d | separate machines | the extended plan, 34 of 36 covered | 1,077,216 | 507,601 | 539 | 125 (19) | 625 `unavailable` and 2 `fault-not-covered`, from the failed restart above |
| ebde34d | separate machines | the extended plan with the corrected `node.sh`, 36 of 36 covered | 1,033,062 | 487,727 | 528 | 124 (12) | 0 |
| 0c80e78 | 18 local processes, 4+2, with `catalog-dir` | most of the plan with racks, with kills for power losses | 211,702 | 88,860 | 1,196 | 113 (7) | 0 |
| 5033e7e | separate machines, with `catalog-dir` | the plan with racks, 23 of 24 covered | 1,132,410 | 497,452 | 1,479 | 191 (15) | 18 `missing-acknowledgement`, 3 `unavailable` and 1 `fault-not-covered`, all traced to the plan |

### Separate machines

18 servers of 2 cores and 2 drives form three 4+2 pools. One client machine sends 1,500 operations a second for 450 s, and reaches both
sides of every partition. Each phase has these faults:

| Second | Fault |
|---|---|
| 3, 10 | two nodes of a set are paused for 3 to 6 s; two nodes are killed for 8 s |
| 24 | the control leader is paused for 12 s |
| 44 | a partition of 13 s: two nodes each of two pools, a whole source pool, or a whole target pool |
| 64, 70 | one node loses power; one disk is limited to 30 IOPS for 12 s |
| 90, 94 | two nodes of a set return with disks that are 87 s old, and two of another set with empty disks |
| 104 | a one-way partition of two or four nodes for 13 s |
| 122 | all 18 nodes lose power |

Two machines of one target set are destroyed 23 s after the last power loss. The audit runs with pool-1 off and two nodes of every other set gone.

At 7413744 the operator program gave up at a refused eviction (see below), so it never waited for the decommission or recorded its report. Every check of the data passed.
abb1e25 has the same server code. It was run to cover the end of the decommission, and its eviction succeeded by timing.

### The extended plan

The plan above destroyed machines only during the decommission. It also injected faults by the clock, so some began between two runs or before a
new run had moved anything. In the history of e6b6ae0, only 16 of 24 combinations of phase and logged fault count as covered. The extended plan differs:

- Each fault waits for `independent wait`, and `independent check --faults` requires 12 kinds of fault in each phase.
- Every phase ends with two machines of one set destroyed: in pool-2, pool-1 and pool-3. They are evicted 10 s later, and spares replace the first four.
- While the disk is slow, one clock is 5 minutes ahead and another 5 minutes behind.
- Two nodes are killed within 300 ms of seeing a stop, which is about when the next start runs.
- The audit runs without two original nodes of pool-2, so it needs the shards that were rebuilt on the spares. A scrub follows.

Its first run, at 51ffead with 600 operations a second, broke no promise: 60,140 bodies were read back, 3,237 tiered versions had moved, four nodes
had been replaced, and the scrub found nothing. But it is not a full check. The waits added up, so the faults took 923 s while the load ended after 555 s.
Ten of the 36 combinations were missed, and most of the last phase's faults hit an idle cluster. The fault script now ends each phase, with a file `end-phase-N`.

The later runs had 2 cores per server and 1,500 operations a second:

| Commit | Faults lasted | Versions moved (tiered) | Bodies read back | Corrupt shards |
|---|---|---|---|---|
| 6363fb6 | 534 s | 143,373 (2,737) | all 135,753 | 0 |
| ebde34d, with the failed restart | 567 s | 124,578 (2,245) | all 138,556 | 0 |
| ebde34d | 528 s | 141,808 (2,815) | all 134,918 | 0 |

### The plan with racks

Each of three racks holds two nodes of every 4+2 pool. The drives and `catalog-dir` of a node are on one filesystem, which drops unsynced
buffered writes at a power loss. MinIO is the tier and the source of an import, which runs from the first phase into the third. The load is 1,200 operations a second.

The cluster starts on 0.1.0. During a rebalance all nodes lose power, and return on the new release. Each phase then has these faults, with the racks rotated:

| Fault | Nodes |
|---|---|
| A pause of several seconds, for a copy of the disks | a rack |
| Power loss for 14 s | a rack |
| Return with old SSDs in one pool, empty SSDs in another, and old and empty drives in the third | a rack, once `node check --rack` allows it |
| A full filesystem for 14 s | a rack |
| Power loss. Except in phase 2, a rack returns with old or empty disks or SSDs. | all |
| Two machines of one set are gone for good; spares replace the first two | phases 1 and 3 |
| A pause of the control leader, and a partition of the target pool | phase 1 |

At 5033e7e, 193,560 versions moved (5,671 tiered), locks refused 4,611 deletes, and 16,399 versions were written under expiration rules. With m nodes of every set gone,
the audit read all 159,891 bodies, 1,353 of them restored, and the imported buckets equalled their source before and after 4,522 changes by the old IDs.
The scrub found nothing. No rule about data was broken, but `independent check` failed:

| Reported | Cause |
|---|---|
| 18 `missing-acknowledgement` | A node's outage log was copied 0.1 s after it marked a power loss, before it marked its restart, and the machine was then destroyed. With the end set to that node's first answer in a copy of the history, none remains. |
| 3 `unavailable` | Two members of a set were paused 10 s after a spare had joined, while `status` showed that spare's rebuild and said that the set could take one more failure. That is m+1 faults. The rule counts 30 s from the eviction command, not the rebuild on the spare; it was left as it is. |
| 1 `fault-not-covered` | The rebalance showed no early progress for 18 s, so its full disks came without a recent move. Runs lasted 5 s and shared their throttle with the import. The cause was not established. |

### Power loss and direct I/O

These machines keep unsynced direct writes, and the staging journals and Raft logs use direct I/O. So the run above could not have found a
missing fsync in either. Three short runs, with power losses of all 18 nodes during a rebalance, show that and close the gap:

| Build | Power losses | Result |
|---|---|---|
| 5033e7e without the staging journal's fsync | 1 | Not caught: all 20,912 bodies were read. |
| 462696b with buffered I/O instead of direct I/O | 2 | No violation in 94,911 operations; all 22,218 bodies were read, and the scrub found nothing. |
| 462696b with buffered I/O, and without that fsync | 2 | The decommission failed with 6,390 unreadable versions: 11 `run-failed`, 466 `unavailable`. |

### Format version 3

All runs but the last shared one machine of 32 cores with other work, at load averages of 8 to 345. The old release is c9eed71.
They killed processes, which keeps the page cache, so none of them tests an fsync.

| Commit | Script | Operations | Acknowledged writes | Unknown writes | Bodies read back | Result |
|---|---|---|---|---|---|---|
| 86dee6f | `run-local.sh` | 89,766 | 38,118 | 55 | 12,446 | passed |
| 86dee6f | `run-devices.sh` | 98,597 | 41,102 | 227 | 13,245 | passed |
| 86dee6f | `run-import.sh` | | | | 20,764 | passed |
| 86dee6f | `run-import.sh`, with `import compare` | | | | | **4 violations**: see [Findings](#findings) |
| 86dee6f | `run-upgrade.sh`, first draft | | | | | aborted (1) |
| 86dee6f | `run-upgrade.sh` | 156,679 | 66,869 | 17 | 20,632 | passed |
| 86dee6f | `run-operator.sh`, two drafts | | | | | aborted (2, 3) |
| 86dee6f | `run-operator.sh` | 88,455 | 37,442 | 124 | 12,481 | passed |
| 86dee6f | 18 local processes, 4+2 in three racks, buffered I/O | 206,837 | 87,380 | 860 | 31,035 | passed |
| 634082f | `run-local.sh` from the old release | 87,707 | 37,473 | 59 | 12,323 | passed |
| 1e0414c | `run-local.sh` | | | | | aborted (4) |
| 1e0414c | `run-devices.sh` | 109,278 | 45,505 | 188 | 14,657 | passed |
| 1e0414c | `run-import.sh` | | | | 20,619 | passed |
| 1e0414c | `run-operator.sh` | 99,895 | 41,732 | 178 | 13,632 | passed |
| 1e0414c | `run-upgrade.sh` | 158,114 | 66,350 | 45 | 20,590 | passed |
| aaeb4e6 | `run-local.sh` | 69,810 | 29,864 | 17 | 10,028 | passed |
| aaeb4e6 | `run-local.sh` from the old release | 88,925 | 37,799 | 51 | 12,507 | passed |
| aaeb4e6 | `run-devices.sh` | 86,565 | 36,368 | 165 | 11,846 | passed |
| aaeb4e6 | `run-import.sh` | | | | 21,992 | passed |
| aaeb4e6 | `run-operator.sh` | 84,534 | 35,978 | 108 | 11,936 | passed |
| aaeb4e6 | `run-upgrade.sh` | 137,723 | 58,472 | 16 | 18,384 | passed |
| aaeb4e6 | 18 local processes, 4+2 in three racks, buffered I/O | 202,928 | 86,094 | 861 | 30,252 | passed (5) |
| aaeb4e6 | The same on separate machines, with power losses | 506,691 | 220,827 | 957 | 70,501 | passed |

The last history was checked without a list of required faults. Power losses of a rack and of all servers, partitions and empty SSDs each began during both a rebalance and a decommission.
The history of an aborted run was not checked.

| | Cause | Change |
|---|---|---|
| 1 | `independent wait` needs a moved version in a run's first 3.5 s. At a load of 147, with every node still on the old release, the first came after 6 s. | The script no longer waits before each of its 27 restarts. `check --faults stop` requires one in mid-move in each phase. |
| 2 | The script looked for the word "behind" in `status`, which says that the best log ends before a committed index. | It looks for the remedy, the original SSDs. |
| 3 | A resumed run moved nothing for 20 s. The recorder sent a stop every 6 s, and each halted the move for the 5 s until its refusal. | The file `no-stops` suspends the stops. The other scripts still send them, so they move little while a node is down. |
| 4 | As 1, at a load of 345: two runs moved their first versions after 5.3 and 3.7 s. | None. |
| 5 | `independent wait` timed out twice, because throttled runs moved their first versions after 3.8 to 7 s. The plan went on, and the kill of a rack in the first phase does not count as in mid-move. | None. |

### With unread deletes, hedges and cells

Local processes on a shared machine, with kills for crashes, so none tests an fsync. All but the first and the import ended with `audit-tier`.

| Commit | Script | Operations | Acknowledged writes | Unknown writes | Result |
|---|---|---|---|---|---|
| ed16bc0 | `run-local.sh`, before the extension | 70,399 | 30,124 | 15 | passed |
| ed16bc0 | `run-local.sh`, logging each new path | 71,329 | 31,504 | 36 | passed |
| ed16bc0 | `run-operator.sh`, logging each new path | 89,268 | 39,311 | 126 | passed |
| ed16bc0 | 18 processes, 4+2: kills of two nodes of every set and of all nodes, and pauses of 0.3 s | 107,608 | 50,340 | 323 | passed |
| 825a4cc | `run-upgrade.sh` | 120,577 | 53,627 | 21 | passed |
| 825a4cc | `run-local.sh` | 68,805 | 30,759 | 37 | passed |
| be38278 | `run-import.sh` | | | | passed |
| be38278 | 240 further deletes by ID a second, 18 kills of a target node, and a source pool down for 18 s (1) | 251,554 | 153,929 | 812 | passed |
| 630e7a8 | `run-devices.sh` | 83,268 | 36,155 | 244 | passed |
| 630e7a8 | `run-local.sh` from the old release | 74,910 | 33,301 | 59 | passed |
| 630e7a8 | `run-operator.sh` | 79,033 | 34,875 | 142 | passed |
| 630e7a8 | 18 processes, as above | 100,188 | 47,163 | 240 | passed |
| 2eca936 | `run-upgrade.sh` | 127,717 | 56,794 | 12 | passed |
| 2eca936 | `run-local.sh` | 74,417 | 33,120 | 34 | passed (2) |

1. Of the three runs that logged their paths, only this one had unread deletes whose source read failed (47), or whose gateway had to ask what was deleted (3 evaluations).
2. The tier had one object more than the 1,866 tiered versions. It had at least 1 MiB, so an interrupted transition may leave it for longer than the audit waits. It was not traced.

With `throttle auto` and no faults, pool-2 retired before its reversal. The audit's start then rightly succeeded, and the checker, which expects
a member to be down, reported 3 `missing-acknowledgement` for retired nodes. That run served only to time first moves.

### The stress scenario

`independent stress` replaces one pool after another while it injects random faults, one at a time. It was written because the earlier scripts throttle every run so that it never ends,
and because the scripts with power losses and feature checks had not been kept. Each server has its own ext4 filesystems on loop devices in memory.

| Added promise | Rules |
|---|---|
| Hot keys with long histories are current, complete and in order, also while their newest versions are deleted in mid-move | `stale-read`, `lost-version`, `unexpected-version`, `version-order`, `delete-reply` |
| Each change has its event, and a move has none | `missing-event`, `unexpected-event`, `duplicate-event`, `event-order` |
| A changed policy or a revoked key holds on every node | `access` |
| The second site is equal, and a planned promotion loses nothing | The replica's audit and its requests as the primary are part of the same history. |
| A restore loses nothing that a move has brought or taken | The clients wait from before the recovery point, so every rule applies unchanged. |
| No device has a plain body or secret; a new root key suffices once `encryption status` says so | a search of the files; the audit |
| No server exits by itself | `server-exited` |

The search for a linearization would not end on a key with 70,000 versions and 24 clients. Its rules are necessary conditions that take O(n log n) time, so they can miss an anomaly among concurrent requests.

All runs shared one machine of 32 cores with other work, at load averages of 30 to 460. So they judge answers, not speed. "Dense" builds had low limits for the walk, so that every range moves by saved copies.
The runs from 81e418b8 on were encrypted.

| Commit | Pools | Faults | Retired pools | Operations | Moved versions | Result |
|---|---|---|---|---|---|---|
| d97c262d | 2+1 | 9: lost SSDs, power losses, partitions | 2 | 220,225 | 47,352 | 1 remote object too many (1) |
| 9f52cda6 | 2+1, three keys of 75,000 versions | kills, pauses, power losses, isolation, empty devices | 1 | 836,587 | 883,031 | killed when its devices had reached 18 GB, so no audit (2) |
| 9f52cda6 | 4+2 | 9 of mixed kinds | 3 | 160,490 | 48,709 | passed |
| 9476b71d | 3+1, 2+1, 3+2, without SSDs | 13 of mixed kinds | 6 | 249,092 | 114,930 | 1 false `missing-acknowledgement` (3) |
| 9476b71d | 2+1 | 10: corrupt, frozen, failed and full devices | 1 | 308,930 | 72,313 | passed |
| e166b25f, dense | 2+1, 4+2 | 17 of mixed kinds | 4 | 349,792 | 117,796 | **`unbalanced-account`** (4) |
| 8bac2ad3, clocks off by up to 400 s | 2+1 | 17: kills, power losses, partitions, old and empty devices | 5 | 293,369 | 140,282 | only late expirations (5) |
| 81e418b8 | 2+1 | 12: new and missing root keys, lost SSDs, power losses | 4 | 150,873 | 48,610 | 4 tiered versions unpaired (6) |
| 81e418b8, dense | 2+1 | 29 of mixed kinds | 5 | 252,678 | 67,152 | **`unbalanced-account`** (4) |
| 4d169339 | 2+1 | 30: promotions, power losses, pauses | 5 | 328,009 | 101,281 | passed |
| 180fdb2f | 12+4, 2+1, 6+2 | 7 of mixed kinds | 3 | 173,839 | 63,972 | passed |
| 180fdb2f | 2+1, three keys of 70,000 versions and 100,000 further keys | 20: power losses, partitions, old and empty devices, lost SSDs | 2 | 1,311,696 | 725,609 | passed |
| fadf5a3a | 2+1 | 29, of every kind | 5 | 296,223 | 93,600 | passed |
| fadf5a3a, dense | 4+2 | 13 of mixed kinds | 1 | 130,545 | 25,083 | `run-failed`, so no audit (7) |
| fadf5a3a, dense | 4+2 | 16 of 14 kinds, without corruption | 2 | 154,551 | 20,652 | passed |

No run lost a version or gave a wrong answer. Several early attempts ended in mistakes of the scenario itself, and are not listed.
`run-local.sh` passed at 9476b71d. `run-import.sh` passed at eaa99e65 with a root key on every node, and compared 21,368 bodies. That commit has the same code as fadf5a3a.

1. A restored set still kept extents, which delays the deletion of an interrupted transition's object. That cause is presumed. The audit now releases the extents first, and it has not recurred.
2. The recorded part had no violation, and two searches without the audit's listing timed out. The second site was still copying the three keys after 10 minutes of faults and moves, and had about 198,000 of 240,000 versions.
   Some deliveries failed with "the replica has applied a later read of the key"; the cause of the delay was not traced. The run at 180fdb2f ended with equal sites.
3. The checker took the tier's node for a member.
4. **A bug in the report:** after a restore that had lost nothing, a completed run no longer balanced, and showed bytes without a version as missing. Fixed in 0d9fb217.
5. 51 `not-expired` and 65 `restore`. Those rules have days of 5 s and assume correct clocks.
6. The checker had not counted the encryption's overhead for each part.
7. The injected corruption hit a target's shard between its write and its verification. The version stayed on its source and the run failed with `target_differs`, as promise 3 asks.
   The scenario still takes that for a violation, so the fault `corruption` can end a correct run.

| Other finding | Outcome |
|---|---|
| `staging drain` returns before the bodies are written. An early attempt relied on it, and lost 1,586 staged bodies with the SSDs. | The manual says so since ad3b2d57. |
| After a cold start, `poolstore_extent_staged_bytes` stays at 5 to 13 MB a node until `cluster release-extents`, because it counts the quarantine. | The scenario releases the extents. |

A build whose reads skip live versions below deleted ones, and whose sets take a failed delivery for acknowledged, gave 22,005 `stale-read`, 8,551 `unexpected-version`, 78 `lost-version` and 4,049 `missing-event`.
`access`, `event-order`, `duplicate-event` and `unexpected-event` have failed only in unit tests, and `server-exited` and the search for plaintext never.

Not covered: `pool abandon`, overrides, forced promotions, a restore while clients write, two kinds of fault at once, hard disks, separate machines,
a requested rate above 4,000 operations a second, and a power loss that drops unsynced direct writes.

## Findings

| Commit | Finding |
|---|---|
| b99c68a | Without a control leader, `status` took 36 s to fail with 9 endpoints, and a stop exited with 3 after 28 s instead of 15. At 4991145 a failure still took 4 s for each live endpoint. |
| 38e924c | With one source node killed, a run that kept moving was shown as `stalled`. The message gave the worker's numeric ID (`node 1`) for the node named `node0`. Gone at 4991145. |
| 7413744 | With 2 of a set's 6 machines destroyed soon after a power loss of all nodes, `node evict` was refused: "0 working drives would remain". The other 4 were up and served every version. Fixed in d5654c9. |
| abb1e25 | One of 121,973 versions was unreadable with m nodes of its set destroyed. See below. |
| 6363fb6 | A decommission reported 272 failed versions after two target nodes had returned with empty disks. See below. |
| 6363fb6 | With one node's disk limited to 30 IOPS, 81 requests through 17 nodes took over 2 s (at most 3.6 s), and `status` briefly showed one of that node's sets as unavailable. No request failed, so no rule applies. Not fixed: in the last run of ebde34d, it was 115 requests and 4.6 s. |
| ebde34d | When all nodes lost power and one returned with empty disks, the other five members of its sets logged that they waited for that voter. They elected leaders after 11 s, and some requests got 503. Not changed. |
| 5033e7e | Just after a restart of all nodes, `node check` refuses correctly, but says that 0 working drives or voters would remain when it only has no figures. |
| 5033e7e | 5 s after a `node replace`, one `status` called a set unavailable because no leader answered, with no node down. |
| 86dee6f | After a lifecycle rule had transitioned 1,810 of 8,993 imported versions, `import compare` reported that their tags or locks differed. They were equal: it compared the remote object too. Fixed in 1e0414c. |
| 86dee6f | With every SSD of a pool restored from a copy, `status` gave its unavailable sets the severity `warning`, although requests failed. |
| 86dee6f | A run that kept moving was `stalled` for 2 s, because a target set was "in run 0". |

### The unreadable version

| Time | Event in set 5 (4+2) |
|---|---|
| 04:41:10 | A PUT of 3,406,257 bytes is acknowledged. |
| 04:41:27 | Two members are paused, and their disks are copied. |
| 04:42:56 | They return with those copies. The leader starts rebuilding 173 extents at :58 and 65 at 04:43:03. |
| 04:43:08 | A one-way partition separates those two and two others from the last two members. |
| 04:43:27 | All nodes lose power, and again at 04:45:57. No further "rebuilding incomplete extents" is in the survivors' logs. |
| 04:46:20 | The last two members are destroyed. Their eviction is accepted, and `scrub status` shows only "2 drives offline". |
| 04:47:59 | The GET fails with 503 after 246 ms: `too few drives are available: read extent 807 of set 5 at offset 3662848`. |

The read was not repeated and the disks were not kept, so the shards were never inspected. It counts as data loss.

A defect that fits this timeline was then reproduced in `TestRepairWithTooFewReachableDrivesLeavesNoHole`. During the partition, the
rebuild had two complete shards. That decodes no full stripe, but it can decode a short last stripe, whose empty cells count as known
shards. The rebuild wrote that stripe, which gave the files their full size with a hole before it. Retries and inventories
judge by size, so the hole stayed until the next two drives were lost. Since cb1945c, a repair writes nothing in a window with an
undecodable stripe while any member is unreachable.

The same plan on separate machines was clean at e6b6ae0: all 120,829 bodies were read back, and a scrub afterwards found no corrupt shard.

### The failed batch

| Time | Event in set 3, a target of the decommission |
|---|---|
| 07:13:32 | Two members are killed and restarted with empty disks. |
| 07:13:33.07 | Both have attached their new drives. |
| 07:13:33.31 | The source logs `versions stay on their source`: `frame 383 of shard 4 of extent 2335 of set 3 is missing or corrupt`. |
| 07:13:34 | `status` shows 272 failed versions. The operator program then stops the run, as it does every 5 s. |

Nothing was lost: the versions stayed on their source, and a later run completed the decommission. But without the stop, this run would have ended as
failed after a fault that the set tolerates.

The extent had been dropped before the disks were inspected, so the cause comes from the logs and the code. Verification addresses a shard by
member index, and the throttle paces it. It therefore reached a new drive, which had no such file, and the copier took that for a permanent difference.
Since ebde34d, a drive reports that it never synced the frame, and the batch is copied again
(`TestTargetDriveLostBeforeVerificationDoesNotFailTheRun`). Neither run of ebde34d had a failed version, but their logs do not show
whether they reached that retry.

#### The scrub that waited for an open extent

At cb38d93, on a machine whose load average reached 250, one set's scrub stopped after 2 s at 186 of 455 MB, and was still there when the check gave up after 60 s.
The other three sets finished within 6 s. No rule about data was broken, and all 22,006 bodies were read back. The tier audit did not run.

| Evidence | Conclusion |
|---|---|
| The scrub stored its checkpoint every 30 s, with the cursor at extent 1296. | It was in the loop that asks a writer to close an open extent. That loop has no timeout. |
| The next extent, 1298, had no shard file. The set always showed at least one open extent, and no lease of 1298 expired. | Its writer kept renewing it, and wrote no stripe. |
| Its ID falls between a restart of all nodes and the end of the run, in which two runs started and one stopped within 2 s. | It may have been retired by a seal. |
| On a copy of the disks, the restarted set wrote 1298 from its journals, and the scrub ended within 15 s with no corrupt shard. | Nothing was lost. |

Why the writer did not close it was not traced, because no goroutine dump was taken. It is not fixed, and it is not known whether 90f35c8 has it.
Repair closes such an extent itself after a delay; the scrub does not.
