# A model's final check on real processes

A model that wrote none of the product code recorded clients' requests under faults, and checked them against [each promise](../../test/independent/README.md).
Fifteen earlier stress runs had found no loss inside the fault model, so it added the disasters to `independent stress`.
All runs shared 10 to 20 cores of one machine with other work, at load averages of 60 to 480. They judge answers, not speed. The devices were ext4 images in memory.

## Found

All five are fixed. None was inside the fault model.

| Build | Finding | Cause | Fix |
|---|---|---|---|
| 6ddf5c95 | **A lost write:** after `set restore`, CompleteMultipartUpload returned 200, and the version's GET gave 500. | The upload kept a part whose body had only been staged. A run's failure on such a part led to a script that showed it. | 9f9678ef |
| 9aa74e2b | **A wrong answer:** after an abandonment, listed versions gave 404 by their IDs, and a delete left them. In a script, that hit all 420 moved versions of an imported bucket. | A version with an external ID moves before its alias, which was lost with the source. | 7ae0e3ac |
| 6ddf5c95 | After `set restore`, the tier had 80 objects for 40 versions, and kept them. | The restore lost the transitions' intents. | 4e826f60 |
| a5cfc29d | After a forced promotion, the status was `synchronized`, but the planned fail-back was refused. | A compliance retention stayed at the old primary only. | 993931ca |
| a5cfc29d | `set abandon` failed when most control replicas had been on the set's drives, and its nodes still ran. | It overrode the control group only for evicted nodes. | fa3ab527. If another set waits for the control group, `cluster recover` must still come first. |

## The final build

The product was frozen at cc434d3a. f706da97 adds three lines, which refuse a third root key. **No run on either lost a version or gave a wrong answer.**

| Check of cc434d3a | Operations | Result |
|---|---|---|
| A rolling upgrade from f5cd6ea, a rollback and `cluster upgrade`, in mid-move; again on f706da97 | 156,027, 129,239 | passed |
| `run-operator.sh`, `run-devices.sh`, `run-partitions.sh` | 87,774, 92,629, 93,053 | passed |
| `run-import.sh`, with 22,007 compared versions | | passed |
| The 14 scripts that had shown the bugs of f5cd6ea, and 3 variants | | None shows its bug. Two stop at `import finish`, which now needs a manifest; they pass with `--accept-unlisted-keys`. |
| The scripts of the first three findings | | passed |

Each stress run has tiering, Object Lock, events, a second site, changing policies and keys, and encryption unless stated.

| Build | Pools | Faults | Operations | Moved versions | Result |
|---|---|---|---|---|---|
| cc434d3a | 2+1 | 29: all kinds | 264,663 | 160,895 | passed |
| cc434d3a | 4+2, 2+1 | 25: all kinds | 287,935 | 79,352 | passed |
| cc434d3a | 2+1 | 39: without loss of changes | 296,062 | 149,518 | passed |
| cc434d3a | 2+1 | 15: abandonments, promotions, power losses | 258,253 | 107,670 | 2 false violations (1) |
| cc434d3a | 2+1 | 12: restores, overrides, damage | 196,144 | 136,952 | passed |
| cc434d3a | 2+1, 3+1; no SSDs, no encryption | 36: all kinds | 351,466 | 236,521 | 1 `unavailable` (2) |
| cc434d3a | **80 processes:** five pools of 12+4; a rebalance, a decommission, the old pool destroyed | 83: kills, pauses, partitions | 420,986 | 29,839 | passed |
| f706da97 | 3+2, 3+1 | 13: disasters | 247,383 | 99,350 | passed |
| f706da97 | 3+1, 2+1, 3+2 | 27: all kinds | 282,581 | 112,486 | passed |
| f706da97 | 2+1, at six times the requested rate | 21: power losses, partitions, old devices, restores | 583,711 | 181,459 | passed |
| f706da97 | 2+1 | 112: restores, new and missing root keys | 599,564 | 42,701 | **timed out** (3) |

These 11 runs had 3,788,748 operations and 412 faults, and retired 92 pools. They had 17 abandonments, 12 restores under writes, 10 forced promotions,
6 damaged bodies, 22 overrides of sets and 7 of the control group.

1. The checker's mistakes: a lost retention that returned from the replica, and a search that timed out. The same history passes the corrected checker.
2. A listing failed after 11.5 s, with one node's drives full. Nodes of every pool stalled for over 4 s at that time, so the machine's load is the presumed cause.
3. A decommission at 2 to 4 MiB/s had moved about half of its 418 MB after 10 minutes, with a restart of all nodes in every other fault. It never stopped moving.
   The kept cluster was started again and audited, except for its long histories. That history has no violation but the missing final steps.

## The extra remote objects

| Run | Cause | Evidence |
|---|---|---|
| [One object of over 1 MiB](../leads/lead-extra-remote-object.md), after kills | An interrupted transition. | Kills during 40 transitions of 2 MiB left 17 extra objects. They were gone about a minute later, as documented. That run's own disks are gone, so this stays an inference. |
| One small object at d97c262d, after lost SSDs | Probably the leak above, and not the kept extents that [were presumed](../independent-check.md#the-stress-scenario). | The leak outlasted `cluster release-extents`. |
| 9 objects at fd33dbb5, after cut links to the tier | Uploads that arrived after their timeout and their deletion, which is repeated after an hour. | The kept cluster was started again after that hour, and deleted exactly 9. |

## The checker can fail

| Defect | Result |
|---|---|
| A build whose move drops markers | 1,017 `lost-version`, 99 `not-linearizable` |
| A build whose quarantine keeps no copy | 1,101 `lost-version` |
| 14 changed records of a disaster, and 4 of a failed run | Each is reported; see `check_disasters_test.go`. |
| A build with two defects in policy changes, and with removals that do not wait for the archive | **Not caught** in one run of 100 s. `access` has still failed only on changed records. |

The checker was corrected six times for correct answers that it had rejected: a drain's account with abandoned sets (twice), the outages of abandoned nodes, failures during an abandonment,
the output of `set lost`, and a lost retention that the primary adopts from its replica. Its search timed out twice before it used the baseline.
It accepts `target_differs` only if it has corrupted devices during that run. It no longer counts the tier's objects after an abandonment or a forced promotion.

## Not tested

- Separate machines, hard disks, more than 80 processes, and a requested rate above 3,000 operations a second.
- A power loss that drops unsynced direct writes: the loop devices keep them.
- An override that loses writes, `cluster recover control --powered-off` and `--keep`, and an abandoned pool that still runs.
- Copying lost versions back from the replica. After a loss, the scenario runs only `replication repair`.
- The replies about an affected key between a disaster and its baseline; which tags and legal holds survive; whether a deletion hold stops expiration.
- `set lost --catalog` is the source of what an abandonment may lose. The check shows that it names every missing version, not that a named one was on no other set.
- Disasters during an upgrade or an import, and at the second site, which is one node.
- Quotas, roles, sessions and OIDC, clock errors, and SDKs' retries under faults.

## Simulation seeds

3,000 seeds of `TestSeeds` ran on f706da97. Seed 1419 [failed before its audit](../bugs/bug-missing-read-back-delays-transitions.md). The other scenarios ran only their usual 60 or 200 seeds.
