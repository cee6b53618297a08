# Review of the control plane and the S3 API

A model that had written none of the code read `clustermap`, `control`, `admin`, `node`, `rpc`, `socket`, `objects`, `tier`,
`lifecycle`, `s3api`, `fastpath`, `auth`, the console's server and the catalog's listings, uploads and tiering against the five promises and `docs/architecture.md`.

## Defects

| Defect | Fix | Test |
|---|---|---|
| A set checks only a key's ID. After `key revoke X` and `key create X`, a node cut off from the control leader accepted the old secret, and the set applied its writes. | A revoked ID is never reused. A creation revision in every request would allow reuse, at a cost on the hot path. | `TestRevokedSecretStaysInvalidOnAStaleNode` |
| The admin API falls back to the node's own keys after 2 s, but a command waits 10 s for a leader. A revoked key could run commands through a stale node. | The leader checks the actor when it decides. | `TestLeaderRefusesTheCommandOfARevokedKey` |
| A hot-swapped drive of another node or cluster was adopted as empty, and its identity overwritten. Only start-up checked the owner. | The check also runs before a replacement is opened. | `TestHotSwappedDriveOfAnotherClusterIsLeftAlone` |
| A source returns one row for each common prefix. If that row's owner dropped the source during the listing, the row was discarded and the prefix omitted, although it had live keys. | A rolled-up row is kept and resolved by further reads. | `TestCommonPrefixIsListedWhileAnOwnerDropsItsSource` |
| A listing skipped delete markers until its page was full. Behind enough of them, every attempt would outlast the client's timeout. | ListObjectsV2 returns a continuation token after 10 s. | `TestListingCrossesLongRunsOfHiddenRecords` (written with the fix) |
| Tiering tasks ran in key order, and a pass gave up on a tier after 16 consecutive failures. Tasks that always fail starved all later restores and remote deletes. | The next pass starts at the first skipped task. | `TestTasksThatAlwaysFailDoNotStarveLaterOnes` |
| `tier remove` read every record twice under the settings lock, which blocked revocations and bucket changes. | The scan runs outside the lock, after every set has the settings. It counts only if no rule has named the tier since. | `TestScanOfATierRemovalDoesNotBlockOtherSettings` |
| Only the gateway checked that a rule's tier exists, so a rule could name a tier that was removed meanwhile. | The leader checks too. | `TestRuleCannotNameATierThatWasRemovedMeanwhile` |
| The fast path left its last write deadline on a connection that it handed to `net/http`. After a minute of idleness, `100 Continue` or a management response failed. | The handoff clears it. | `TestHandoffClearsTheWriteDeadlineOfThePreviousResponse` |
| The CLI reported a definite failure if its first attempt had an unknown outcome and the retry was denied, as when a key revokes itself. | The outcome stays unknown. | `TestClientFailoverAndExitStatus` |
| Only the scan counted `NewerNoncurrentVersions`. If a client deleted a newer version before the expiration was applied, a version that the rule retains was deleted. | The condition "noncurrent" became a minimum count of newer versions, checked at apply, also for transitions. The old encodings 0 and 1 keep their meaning. | `TestNewerVersionsAreCountedWhenTheDeleteIsApplied`, `TestActionRequiresTheNewerVersionsOfItsRule` (written with the fix) |
| A restore whose remote object was lost stayed ongoing, was retried without end, and made every later RestoreObject return 409. | A missing, truncated or corrupt object cancels the restore. Any other error is still retried. | `TestRestoreOfALostRemoteObjectIsCancelled` (written with the fix) |
| Any failed action caused a rescan of every record within a minute, so one bad version kept a large set scanning. | The rescan waits ten times the longest scan's reading time, at most the periodic interval. | `TestRescanDelayIsProportionalToScanDuration` (written with the fix) |

## Not changed

The [final review](review-final.md) took up both.

- ListObjects (version 1) has no opaque token, so it still skips any number of markers in one request.
- Lifecycle has no index by due time. It reads every record under a rule each hour.
