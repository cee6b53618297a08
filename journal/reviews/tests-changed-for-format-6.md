# Are the tests that changed for format 6 as strict as before?

A model that wrote none of the changes read the differences between 86652148 and 48975698. It ran no test, so the verdicts come from reading alone.

## The independent check's excuse for an overtaken write

It is **weaker** about availability. At 86652148, every 503 from a working node was a violation while the sets had their quorums. `provesOvertaken` now excuses one with the message of an overtaken write if:

- the write took over a second, for any reason. No pause, partition or slow body has to be shown, although the product promises to refuse no write for a wait of under 25 s inside the cluster;
- any overlapping write of the key began in the same second or later. That includes one that began earlier in that second, and a delete of a version by its ID, which overtakes nothing.

So on a busy key it would miss the fault that 44feadc1 fixed. It is stricter in that a refused write must have had no effect.

Only the removal of the excuse is exactly as strict, and that fails whenever the machine stalls. The nearest check records the stalls with a ticker, and the time at which each body was sent.
It excuses only a write that overlaps a stall or whose body took over a second, and requires that a retry at once is accepted.

The check is also **wrong** for DeleteObjects. If one entry is overtaken, the gateway answers the whole request with that 503, after it has applied the others. `executeDeletes` copies the message to every entry.
The check then requires that none had an effect, and that each key has a later write, so a correct cluster can fail it. Such entries need an unknown outcome, and one overtaken entry must excuse them all. Commit 4bf72b09 does that.

## Other tests

| Test | Verdict | Reason |
|---|---|---|
| `independent`: `tier_audit.go`, `stress_disasters.go` | as strict | The audit verifies the block checksums before it removes them. The control group's new hold is released too. |
| `simulation/second_site_test.go` | stricter, but **weaker** for one mutation | It adds late stops and a cancelled promotion, which changes each seed's draws. "replica accepts an earlier link" may now be caught by an assertion of the product instead of the checker. |
| `simulation/mutation_test.go` | as strict | "stale gateway believes an old URL" disables two guards, and a guard mutation covers the former one alone. |
| `simulation`: guards, events, encryption | stricter | More guards. The changed patterns follow the code. |
| `models` | stricter | New rules and violations. `sortReplicas` swaps only replicas with equal votes. `ComparePromotedLog` is searched only in the full run. |
| `internal/bench` | unchanged | |
| `control`: `TestUnversionedKeyIsDeletedAfterATombstoneIsAbandoned` | same assertions, **narrower** | It disables the reclaimer, which no operator can do. |
| `control`: `TestForcedRecoveryAfterLosingMostControlVoters` | slightly **weaker** | The last `drive replace` may fail for any reason. Three new drives are still required. |
| `outbox`: `TestSourceDeliversWhileTheRunIsPaused` | **weaker** in one way | Its crash only usually finds the sealed records. It now also rejects duplicates after the restart. |
| `test/s3`: the expected failure of a quota during a move | **narrower** | `TestDeleteOfAnUnmovedVersionMakesRoomAtOnce` replaces it, without real processes. |
| `nodetest` and three tests of overrides | as strict | They pass `--discard-archive`, which keeps the former behavior. |
| `test/clients/late_attempts_test.go` | as strict | It resends past the new refusal, and still requires the former one. |
| `test/features/tiering_test.go`, `replication/promotion_test.go`, `console/slow_logins_test.go`, `s3api/sdk_retries_test.go` | follow changed behavior | The first tier is emptied only after the drain. The later of two promotions wins. Unfinished sign-ins are evicted. A late presigned attempt is refused. |
| `test/upgrade`, `migration/reclaim_test.go`, `node/stale_encryption_test.go` | stricter | Rolling upgrades from two formats. Expected failures have become requirements. |
| All others with changed lines | as strict | New signatures, fixtures and counts. The purge of retries is tested at both formats. |

## What was restored

| Test | Now |
|---|---|
| The independent check | The nearest check above. A write that began earlier counts only if the same stall held it up, and a delete by ID counts for nothing. A DeleteObjects is not retried, because its other entries were applied. |
| "replica accepts an earlier link" | The mutation disables the assertion too, so the checker must catch it. |
| `TestForcedRecoveryAfterLosingMostControlVoters` | Only the drive's adoption excuses a refusal. |
| `TestSourceDeliversWhileTheRunIsPaused` | The test of 86652148 runs beside it, without the reclaimer, so that its crash always finds the records. |
| `TestUnversionedKeyIsDeletedAfterATombstoneIsAbandoned` | It also runs with the reclaimer, without the exact count of the versions that return. |
| The quota during a move | `TestDeleteMakesRoomBeforeAMoveReachesItsVersion` requires on real processes what was an expected failure. |

## Product changes

The model found no loss and no wrong answer in these.

| Commits | Remarks |
|---|---|
| Late writes: 76efa102, 44feadc1, dff654fe, 250c9bc4, b812942c | A gateway resolves an unknown outcome before it resends, so a refused single write has had no effect. The retry of a refused DeleteObjects adds a second marker to its other keys. |
| Plain bodies: 6f908531 | Every caller that chooses a key for a body confirms its settings first, and a part takes its upload's key. |
| Full catalogs and quotas: 71113517, 0c1038a8, 5b01752d, fdf81af7 | They change only refusals and pacing. |
| Segments: fd4cc692 | It drops them only after a tombstone's receipt, or that of a later revision without a body. A segment holds references of its own. |
| Tiers: 1a5aee08 | If a store has no multipart uploads, `tier add` does not try their listing. If that fails with another status than 501 or 405, large objects are never deleted. No such store was tried. |
| Restore: 7b49a4cc | It only repeats the plan, and every check still follows. |
