# Review: nothing that may hold an acknowledged write is destroyed on a guess

A model that wrote none of the code read the changes from c9eed71 to 2d21eab in `replica`, `node`, `reserve`, `catalog`, `extent`,
`repair`, and the recovery and membership code of `control`. It found no interleaving inside the fault model that loses a write or
gives a stale answer without an override, and no false alarm of the drives' marks. It wrote the fixes below itself.

## Defects

Each test failed before its fix. All run in process.

| Defect | Fix | Test |
|---|---|---|
| An override checked only the voters that the surviving logs name. A survivor from before a move of its vote demanded and accepted one while its intact successor was down. | Every absent member needs a fence. | `TestOverrideWaitsForAVoterThatNoSurvivingLogNames` |
| An override asked the witness after its poll. A delayed replica took the recovered group's commits for a rollback, and its new generation discarded them. | The witness is asked first. | `TestOverrideDoesNotTakeLaterCommitsForARollback` |
| After `node replace` on the same SSD, the sweep looked for the new node's vote, and deleted a replica that still was a voter. | It looks for the owner's. | `TestReplicaOfAReplacedNodeStaysUntilItsVoteIsRemoved` |
| Only a running replica finished a deletion that had stopped after its rename. On a full SSD none could run. | A stopped one does too. | `TestRemovedReplicaIsDeletedAlthoughItsSuccessorLacksSpace` |
| The pieces of kept extents counted against the writers' capacity. With full journals, uploads after a rollback got SlowDown. | They count as retained. | `TestPiecesOfKeptExtentsLeaveTheWritersCapacityFree` |

## Where the code differs from the rule

[Later changes](../override-gaps.md) address the open rows.

| Difference | Verdict |
|---|---|
| A cold start does not wait for a failed drive. | Sound. It is one of the m failures and cannot acknowledge, so m+1 intact voters answer. |
| A vote is removed just before its successor on the same node votes. | Sound: 2m voters have the quorum of 2m+1. With a second vote missing, the quorum is m until the promotion. |
| `--fence` isolates nothing. | Accepted. A fenced majority that runs behind a partition goes on serving, so the operator must keep it off. |
| After an override that starts a generation, one voter acknowledges alone. | Open, as in c9eed71. Those writes have fewer than m+1 copies until the others have copied the catalog. |
| An override with a quorum and no known loss keeps its generation. | Sound. A new one would discard intact logs. |
| New reply fields and `catalog.mount` appear at format version 2. | Accepted: c9eed71 ignores them. It takes a stopped replica for a running one, and its own full replica passes for a failed drive, so a set is protected only once all its nodes are upgraded. |
| At format version 2 the drives keep no mark, and an override deletes unknown extents. | Open until `cluster upgrade`, as in c9eed71. |
| The leader asks the drives for their highest extent ID; journals do not refuse a reused one. | Open. The check passes even if more than m drives fail to answer. That matters only after a rollback of every voter that no mark covers. Waiting would stop all uploads with more than m drives down. |
| An override is remembered only in memory until its log entry commits. | Open. After a restart in between, open extents are kept only if a drive holds an unknown ID. |
| ZFS reserves nothing for `fallocate`. | Agrees with quotations of zfs(4) on `zfs_fallocate_reserve_percent`. Not tested on ZFS. |

## Upgrade and rollback

One run of six processes with SSD directories, created by the binary of c9eed71, with a decommission in progress: half the nodes
upgraded, then all, all rolled back, all upgraded again, and `cluster upgrade`. The restarts ran under 200 requests a second, and none
failed. Five cold starts after killing every node, two of them on mixed binaries, each gave a clean audit. The build had only the first fix above.

## Changed tests

| Test | Verdict |
|---|---|
| A full replica recovers by the deletes that it missed (removed) | It required the deletion that lost data. Its replacements read every key, and one has only the full replica's copy. |
| A cold start does not wait for a replica that cannot open | Narrowed to a failed drive, with the same limit. The opposite is now required of a stopped replica. |
| Overrides with fences; commands with `--yes`; the status without `cluster recover` | Stricter: they also require the refusal. |
| The log text of a corrupt catalog; waiting instead of failed versions; opcodes at the newest format; one more record kind | As strict. |
| Steady staging with a node down, made smaller | It still fails on c9eed71, at body 130 of 400. |

The second poll of a stopped voter now has a test that fails without it. The wider search before a corrupt record's placeholder still has none.
