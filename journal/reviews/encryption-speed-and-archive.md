# A model's review of encryption, the faster moves and the archive's files

A model that wrote none of the code read these changes. It ran none of their tests, except the one that it wrote for the first finding.
Its runs on real processes are in [the independent check](../independent-check.md#the-stress-scenario).

## Findings

| Code | Finding | Outcome |
|---|---|---|
| Archive | A deposed leader could complete the checkpoint of a higher lineage after its successor had listed the drives. `status` showed a fresh recovery point, and a restore lost all that had followed. A test that plants those files lost an hour. | Fixed in d1c7f6ac. |
| Replication's status | A change that moved between the answers of its new owner and its source was in neither count, so a promotion could begin too early. | Fixed in 69d9f24f. |
| Least busy shards | A compaction compares no upload's CRC. It would have decoded wrongly computed parity, and then dropped the intact data shards. | Fixed before the merge, in 701156fd: only moves read parity, and they repeat a wrong copy without it. |
| Encryption | Generations are never deleted, and could have filled the sets' settings. A rewrap that skipped locked keys counted as complete. | Fixed before the merge, according to the author. |
| Leadership and CPU steal | Each transfer ends a checkpoint and a snapshot, so a large set might never have finished one. A voter's steal could veto the move away from a slow leader. | Fixed before the merge, according to the author. |
| The search for orphaned null versions | A map could follow an override before the sets had its mark. | Fixed in 05831a59. A mirrored or imported null version still deletes no orphan, nor does a write that finds it behind 100 versions. |
| The catalog's reserve | A cluster whose catalogs fill over 45% of their SSDs refuses new versions after the upgrade. | The changelog says so. |
| `encryption abandon-root-key` | It replaced all secrets in one change, which is refused above 9 MiB. | It takes batches since d6d72841. |
| Searches for relays | Many silent nodes delay the tunnel around a cut link. | The guarantee is qualified. |

No defect was found in these:

| Read | Code |
|---|---|
| Before its merge | the console's object browser; unindexed bulk writes and the parsing of records by offset; batches of a replication that free their slots; the repeated transfer of a leadership; a full follower that lags; the second pool's control vote; abridged versions in a lifecycle entry; `TestEncryptionKeys` |
| After its merge | the archive's blocks, store, writer, repair and reports; saved copies (bd24b72c); the budgets of links and volumes, and their usage report; the gate of a log; the policy parser; replication's comparison and site client; `models/secondsite`; stages of a dense range; deferred compactions; the encrypted paths of PUT, parts, copies and imports; the return of slots to a set with full staging |

`models/secondsite` makes the old site equal to the new one in one step, so it says nothing about the scan that does so.

Not read: the console's JavaScript, the CLI, `internal/replica/background.go`, `s3api/encryption.go`, the steering of relays by steal, and `set lost --catalog`.

## Changed fault tests

| Test | Verdict |
|---|---|
| Four tests that delay a link, and now refuse tunnels | As strict. |
| `TestNullVersionsAndLongHistoriesAreCopiedOnce`, `TestDifferencesBlockAPromotionUntilTheyAreRepaired` | Scaled with the limits that they cross. |
| `TestFirstPoolThatIsLostJustAfterPoolAddCanBeAbandoned` | Stricter: it was an expected failure. |
| The two expected failures in `exhausted_replica_test.go` | **Less strict:** they no longer ask for a recovery without an operator. The larger reserve avoids those states. Its test with a slow voter runs only with `-slow-voter`, and on 32 MiB instead of 16. |
| `TestListingDoesNotWaitForAPausedLeader` | **Slightly less strict:** the count of round trips stays exact, but up to 19 measurements with background requests are discarded. |
| `TestSourcesWithUnequalCostsKeepTheirTargetBusyUntilTheEnd` | Stricter on the target's idle time. **Less strict** on the total time, so a gate that sinks to its floor passes. |
