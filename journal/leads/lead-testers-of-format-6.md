# Leads from the testers of 86652148 and of its fixes

Models that tested real processes left these. Each comes from reading unless it says "seen", and none in this table has a verdict. Paths are under `internal/`.

| Place | What may happen |
|---|---|
| `catalog/catalogserver/extent_ids.go`, `archive/chain.go` | A leader whose clock is far ahead logs a quarantine that lasts that much longer, and stamps archive blocks so that `set restore` reports a recovery point in the future. |
| `status`, `ready` | A node whose clock is wrong answers 403, and neither checks clocks. |
| `drive replace` | It is refused while the old drive's node is down, even with a spare on another node. The manual does not say so. |
| `lifecycle/executor.go` | A corrupt remote object's transition to another tier may transfer the whole body again every minute. |
| `s3api/object_restore.go` | A restore that never fits stays `ongoing`, answers 409, and cannot be cancelled. |
| `replication/key_transfer.go` | Reads from a stalled tier hold the node's budgets, which all buckets share. |
| `s3api/checksums.go` (seen) | Checksum elements have `xmlns=""`. A parser that checks namespaces would drop them. |
| `pool abandon` after a restart (seen) | Its refusal names the wrong remedy; the right one is `cluster resume`. |
| `control/internal/policy/membership.go` (seen once) | A decommission of an empty pool took all its control votes. After the other pool was lost, `pool abandon` found no control replica. |
| Late writes | One refusal may admit all writes of equal length and equal checksum headers for 30 to 60 s. |
| Two forced promotions (seen three times) | If the later one runs 86652148, the earlier one wins. No version was lost. |
| Quotas (seen twice) | A false `QuotaExceeded` follows a second `decommission start`, for under 1 s where it was timed. |
| `models/recovery` | The search of a change from five voters to four was stopped at 10 GB. That from four to five is safe. |

These have a verdict from a model that read the code again:

| Lead | Verdict |
|---|---|
| `scrub start` during a requested scrub checks nothing behind the cursor. | [Fixed](../bugs/bug-scrub-request-during-a-scrub.md). |
| After a control override, newer generations are wrapped with the old root key. | `recoverRewrap` takes the later root key from the sets, for a replacement at format version 6. |
| `abandon-root-key` does not require one new key on all nodes. | It does for those that answer: `checkSameRootKey` precedes it. |
| A reorder at the replica drops an acknowledged restore. | No loss. The version is stored again with a local body, and a GET also reads a tiered one. |
| A quarantine keeps an earlier copy without its later locks. | No loss. Only the new primary can have set those, and nothing but an operator deletes from a quarantine. |
| `staging drain` skips unrecoverable extents, which may have readable staged bodies. | **Still open.** A drain did return while 31 such extents were not salvaged. But in about 20 simulated runs that emptied four journals of an 8+2 set, the loss of all SSDs right after the drain lost no body that had been readable. Waiting for `isSalvaged` in `countStagedExtents` is one line, and would make a drain fail while the set is degraded or full, so it was left out. |

Nobody ran: masters of thousands of parts with encryption, tiering or power losses; `drive replace` during a PUT that streams for minutes.
