# Seven changes without a second reader, two changed tests, and the gates of format version 6

A model that wrote none of them read these. It found no loss, no wrong answer and no hang. It ran only the first row's simulation.

| Commit | Verdict |
|---|---|
| A compaction copies a repeated piece once | Only intact entries are decoded, so one copy of each live piece remains. It is the first, while the index had the last: they differ only if one header got two contents in one batch or after a release. On ab0703c6 with this change, seeds 21 and 125 of the power loss with full journals pass within 7 GB. |
| f09ce2e9, measurements of space | The applier never blocks on the request, and sends at most one for each 128 KiB. |
| cde0fc04, credit for long bodies | It changes only admission. The credit has no cap while a journal stays half full, so long bodies that follow a long flood of short ones are admitted as before the pacing. |
| 3a5229ad, a leader's queue and retired pools | The refusal precedes the body's append and the proposal, so the write has no effect. The predicted sources affect only a listing's cost. |
| 25d89312 and 342a02c9, quotas | The shares are multiples of 2^-16, and add exactly. A source's tombstone subtracts the size that the owner has counted, and only with one source. The other changes only lower a lower bound or add a reading. No test forces the order that 342a02c9 addresses. |
| 36df0ccd, a refused backlog | It changes only delays and batch sizes. Any failed retry resets the growth, so the splitting of a refused batch still ends. |

| Test | Verdict | Reason |
|---|---|---|
| `TestOverloadIsRefusedQuicklyAndKeepsItsThroughput` (4572f18a) | as strict | A real leader also handles a confirmation before its start window. The limits and the workload are unchanged. It no longer models a confirmation that waits in a socket. |
| `TestSetWithTheSameRevisionOfAnotherHistoryConfirmsNoRevocation` (4b623b27) | stricter | It now requires the deletion hold, and keeps every assertion. |

## Additions since 822da7b7, beside nodes of 86652148

| Additions | Why they are safe |
|---|---|
| The methods that list streams and claims or check for an overload, queries 131 to 133, the load hints, and the new fields of requests, settings, the control state, a scrub's checkpoint and a lost version | Each needs format version 6. |
| The route `reorder` | The sender needs format version 6, and recognizes the refusal that 86652148 sends. |
| `former_backlog` in a site's description | It is not gated, but 86652148 ignores unknown fields of a reply. |
| The quarantine of undone deletes | It is not gated, and is an ordinary quarantine bucket. A leader that runs 86652148 still drops those deletes without listing them. |
