# Closing the gaps around overrides and rollbacks

[The review](reviews/review-stored-state.md) left these open. Each test failed before its fix, and all run in process.

| Gap | Choice | Rejected | Test |
|---|---|---|---|
| At format version 2 an override deleted unknown extents. | Each leader infers them from the gap of 2^20 IDs in the extent table and, since [a review](reviews/review-overrides-and-http.md), a boundary extent. The entry that raises the format stores the result. All older extents count as open. | A file on each node: a later leader may not have it. No collection at all: new garbage would stay too. | `TestOverrideAtFormat2KeepsTheExtentsOfLostEntries` |
| A restart forgot an override. | A marker beside the replica. A follower drops it when the next extent ID rises after a read barrier. | The generation alone: an override with a quorum keeps it. | `TestOverrideSurvivesARestart`, `TestLaterLeadersDoNotRepeatAnOverride` |
| One voter acknowledged writes. | Writes need 2m voters. | Delaying only the reply: reads would see the write. | `TestOnlyVoterAfterAnOverrideAcknowledgesNoWrite` |
| The extent ID check passed without enough drives. | It fails and is retried. A new leader that misses more than m drives opens and repairs nothing. | Skipping IDs: a slow cold start would need a release. | `TestExtentIDCheckNeedsAllButParityDrives` |
| Journals took the pieces of a reused ID. | They refuse other bounds or other bytes. | A generation in each piece: a new format, and a rollback that nobody notices keeps its generation. | `TestJournalRefusesThePiecesOfAReusedExtentID` |
| A leader acknowledged writes after its last mark. | The mark follows the replica's close. | A mark for each commit: a hard disk's sync in every write. | `TestCleanShutdownLeavesAnExactCommitMark` |

## Wrong guesses

- Refusing the control group's entries too was a deadlock: new drives join only after the set has applied the epoch.
- A fixed 2m voters stopped a 3+2 set for good after two evictions. The simulation found it.
- Without a sync of its directory, the marker came back after a power loss.

## Limits

- A journal cannot tell a reused ID if the new piece overlaps none of its own, or has the same bounds and another index.
- A replica that leads before it has seen an extent opened repeats the override's entry. That only keeps more.
- A set whose evictions leave fewer than 2m members has a quorum below m+1.

## Steady staging at 12+4

`poolbench chaos --pools 1 --nodes 16 --parity 4 --faults steady-staging --duration 10s --seed 1 --tier=false --throttle '' --versions 2000 --rate 100`,
once, before these changes: 77 s of uploads at 20 MiB/s, four nodes killed, and 77 s more. No request failed, and the audit of 19,683 versions was clean.

## Format version 2, again

A leader of c9eed71 dropped the boundary extent and the kept files, and no later leader could restore them.

| Option | Verdict |
|---|---|
| Refuse an override until `cluster upgrade` | It strands the user: an upgrade needs every node, and an eviction needs the set's quorum. |
| Raise only the set's format | Handoffs, receipts and summaries would change for gateways and sets of the old release. |
| Only refuse while a member runs the old binary | A fenced member can return with it, and a binary can be rolled back. |
| That refusal, and the format-3 entry at format 2 | Chosen. c9eed71 stops at an unknown opcode, and at the unknown field of the stored state, so it cannot lead. |

This replaced the inference from the gap, the boundary extent and `UnfinishedBelow`, and their two tests. The set now knows which extents were open, and can release
them before the upgrade. The leader repairs kept extents itself, because an old member would ignore `KeepsExcess`.
`TestLastReleaseCannotEndTheProtectionOfAnOverride` runs both real binaries. An override that an old node serves, and an old replica wins, is still that release's.

## Found by the next review

| Defect | Fix | Test |
|---|---|---|
| Three unmounted drives of a 4+2 set were all replaced by their empty mount points. | Adoption needs k complete drives. `drive replace --force` is the way on. | `TestUnmountedDrivesOfASetWithTooFewShardsAreReplacedOnlyByForce` |
| `node replace` and `drive replace` took a working drive out of a degraded set. | They need `--force`. | `TestWorkingMemberOfADegradedSetIsReplacedOnlyByForce` |
| A fenced drive's catalog and journal were deleted once its successor was rebuilt. | They stay until the release. | `TestFilesOfAReplacedDriveStayWhileItsSetKeepsExtents` |
| An upload that opened an extent while voters were being added got 503. Only key writes were retried. | That refusal is transient for every command. | `TestOnlyVoterAfterAnOverrideAcknowledgesNoWrite` |

## A rollback inside the marks' lag

If the lost seconds opened no extent, their bodies extend open extents. That is exactly what a crash leaves of uploads that were never committed, including a large upload
that is complete on the drives. Keeping those after every cold start would need an operator's release after each power loss, so they are truncated. The manual now says so.
