# A forced promotion undid deletes without a record

**Found by** a model reading the manual. It was a documented limit.

**How it showed.** The old primary had deleted versions and markers, and had not replicated that. After a forced promotion the scan copied them back, and nothing named them.

**Cause.** The old site dropped its backlog when it became the replica.

| Option | Why not |
|---|---|
| Apply the deletes at the new primary | Its clients may have read, listed or locked those versions since, and the removal of a marker changes a key's current version. The later promotion must win. |
| Let the scan infer them from IDs that the old site has issued and lacks | A version that a restore has lost looks the same, and an operator would then delete it. |
| A marker in the existing quarantine | It would hide a quarantined version of its key from a plain GET or `sync`. |
| **A marker with the deleted version's key and ID, in a second quarantine** | Chosen. Its listing is the input of DeleteObjects. |

**Fix.** A replica sends the deletes in its former backlog to `BUCKET-undone-delete-XXXXXXXX`. Until then they count as backlog in `replication status`, with their last error, so a planned promotion waits for them. No format changes.
The versions still return: only an operator can decide between the two sites' clients. The list can also have deletes that were delivered and not yet acknowledged, or whose versions never left; repeating those changes nothing.

**Cost.** The status of a replica asks each of its sets for its backlog.

**Open.** A site logs no changes between its own forced promotion and its contact with the other, because that backlog could never drain and would stop its writes. So the loser of two forced promotions
cannot list its deletes of that time: `TestKnownIssueLoserOfTwoForcedPromotionsListsNoUndoneDelete`.

**Tests.** `TestFormerPrimaryQuarantinesItsUnreplicatedDeletes`. The simulation of two sites requires the list, and has a mutation that drops it.

Another model read the change. It found that a quarantine which cannot be created showed no error, and that a failback could drop the deletes before they were listed. Both are fixed.
