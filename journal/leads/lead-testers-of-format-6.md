# Leads from the testers of 86652148 and of its fixes

Models that tested real processes left these. Each comes from reading unless it says "seen", and none in this table has a verdict. Paths are under `internal/`.

| Place | What may happen |
|---|---|
| `status`, `ready` | A node whose clock is wrong answers 403, and neither checks clocks. |
| `models/recovery` | The search of a change from five voters to four was stopped at 10 GB. That from four to five is safe. |

These have a verdict from a model that read the code again:

| Lead | Verdict |
|---|---|
| `scrub start` during a requested scrub checks nothing behind the cursor. | [Fixed](../bugs/bug-scrub-request-during-a-scrub.md). |
| After a control override, newer generations are wrapped with the old root key. | `recoverRewrap` takes the later root key from the sets, for a replacement at format version 6. |
| `abandon-root-key` does not require one new key on all nodes. | It does for those that answer: `checkSameRootKey` precedes it. |
| A reorder at the replica drops an acknowledged restore. | No loss. The version is stored again with a local body, and a GET also reads a tiered one. |
| A quarantine keeps an earlier copy without its later locks. | No loss. Only the new primary can have set those, and nothing but an operator deletes from a quarantine. |
| A restore that never fits stays `ongoing`, and cannot be cancelled. | True, and no wrong answer. It is retried until there is room, a GET reads the tier meanwhile, and S3 has no request that cancels one. |
| A false `QuotaExceeded` follows a second `decommission start`. | Reproduced, in any move. [Fixed](../bugs/bug-quota-counts-a-moving-version-twice.md). |
| Reads from a stalled tier hold the replication budgets that all buckets share. | Fixed: `bodyBudget` gives tiered bodies half of each. |
| `staging drain` skips unrecoverable extents, which may have readable staged bodies. | A loss. [Fixed](../bugs/bug-drain-skips-an-unrecoverable-extent.md). |
| One refusal admits all late writes of equal length and equal checksum headers. | A loss. [Fixed](../bugs/bug-refusal-admits-another-body.md). |
| A leader whose clock is ahead makes `set restore` report a recovery point in the future. | [Fixed](../bugs/bug-recovery-point-in-the-future.md). |
| Such a leader logs a quarantine of extents that lasts that much longer. | True, and no loss. No extent ID depends on the clock. The bytes are those of one cold start and the later ones, and a full drive or `cluster release-extents` frees them. |
| The decommission of an empty pool takes all its control votes, so `pool abandon` of the other pool finds no control replica. | Deliberate, and no loss. The votes leave once the walks have finished, so that pool has no version to save. `cluster recover control` needs no surviving replica, and the manual now says so there. |
| Checksum elements have `xmlns=""`. | [Fixed](../bugs/bug-checksum-element-leaves-the-namespace.md). |
| A corrupt remote object's transition to another tier transfers its body every minute. | No. `concernsOneBody` delays that job until the next periodic scan. |
| `drive replace` is refused while the old drive's node is down. | Deliberate: every node acknowledges an operator's map change. The manual now says so. |
| After a restart, the refusal of `pool abandon` does not name `cluster resume`. | It does now. |
| Of two forced promotions, the earlier wins if the later one runs 86652148. | That release's code decides. The [format versions](../../docs/internals/formats/versions.md#until-cluster-upgrade) state it. |

Nobody ran: masters of thousands of parts with encryption, tiering or power losses; `drive replace` during a PUT that streams for minutes.
