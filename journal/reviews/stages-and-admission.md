# Review of the stages, the deferred compactions and the admission

A reader who wrote none of them read a88d7989, edadbeff, a95a4354, fcaf1380, e9d1b535, f2b29f96, c1319c00, 08f4d494, e8747ad4 and 46eee1bd after they had merged.
The reading found no loss, wrong answer, skipped range or stall.

**Open, and not reproduced:** the deferral of optional compactions ignores the space level. If `ReclaimSpace` fails for lack of space, they stay blocked until it runs again,
or until one to five minutes after the walk's last removal. Meanwhile no backlog is reported, so deletes are not slowed. The fix is to defer only at `LevelNormal`.

## Tests that became less strict

| Test | Commit | Change |
|---|---|---|
| `migration/flows_test.go` | c1319c00 | A limit of 19 s was left for work that now took 8, and a wait had no timeout. |
| `control/moving_votes_test.go` | f3ae4912 | `node check` no longer runs during a decommission, and `pool add` need not report that it is applied. |
| `node/transformed_bodies_test.go` | 2bc20af3 | The upload with plain and transformed parts went with the format, and so did the assertion on the stored sizes of parts. |
| `test/independent/tier_audit.go` | 2824e07d | With encryption, remote objects are matched by their size alone. |
| The tests of the HTTP fast path | ed68ee5e | They were deleted with it, also that of plain HTTP on a TLS port. |

## A later review

A model read a3e09697, 25dc3f6a, 0d9fb217, 22d1a8d2, 9e55cf9b, b100cdba, 5f6f0035, 54898642, 39e94e43 and most of ed68ee5e, and found them sound. Elsewhere it found:

| Finding | Evidence | State |
|---|---|---|
| Since 9476b71d, [an oversized PUT diverts the slots of empty sets](../bugs/bug-oversized-put-diverts-empty-sets.md) | reproduced | a known issue |
| [The lists of lost versions can be incomplete](../bugs/bug-incomplete-lists-of-lost-versions.md) | reading only | open; the procedure states the limits |
| 002c86f8 and 2e6106c2 removed two known issues. But a replica whose SSD is smaller than its peers', or is filled by other programs, still stays stopped until an operator frees space, and the slow voter's test runs only with `-slow-voter`. | reading only | documented |
