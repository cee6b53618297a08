# One decision for a restart, made before the set serves

## Problem

Seven detectors in five packages looked for a rollback. A set that started cold served first and asked its witnesses afterwards, so:

- A restored pool answered 404 for acknowledged versions until the control group returned.
- Moves, lifecycle actions and receipts each needed a gate, the summary needed `IsUnverified`, and leadership transfers had to avoid unconfirmed replicas.
- Those gates waited for every other pool, and no command ended the wait.
- A witness that had lost its marks confirmed a copy.

## What was detected, and still is

| Rollback | Evidence | Test |
|---|---|---|
| Up to m voters | the other voters' logs | `TestRolledBackVotersDoNotFormAQuorumWithAStaleOne`, `models/recovery` |
| All SSDs | a hard disk's mark | `TestVotersThatAgreeWaitBehindAWitness`, `TestSetWithRestoredSSDsIsCritical` |
| The same, to before an override | its generation | `TestOverrideStartsAGenerationAboveEveryMark` |
| Most voters, with the intact one absent | the control group's mark | `TestColdStartWaitsIfTheBestLogIsBehindTheWitness` |
| A whole pool | the same | `TestRestoredPoolStopsWhenTheControlGroupReturns` |
| The same, once it serves and its voters have restarted | a witness's next poll | `TestResumedCopyThatRestartsStopsWhenTheControlGroupReturns` |
| A copy that has logged more than it lost | the skips of positions | `TestResumedCopyThatHasLoggedMoreThanItLostStopsWhenTheControlGroupReturns`, `TestDivergedPoolNeverServesAfterARestart` |
| A copy that lacks one entry | the mark's index, or its position | `TestRestoredPoolThatLacksOneEntryStopsWhenTheControlGroupReturns` |
| A pool with the control votes | another pool's mark | `TestTargetThatIsRestoredWithTheControlVotersStops`, `TestRestoredTargetStopsIfOnlyTheSlowestWitnessVoterHasItsMark` |
| A pool copied while the control group was down | the same | `TestTargetThatWasCopiedDuringAControlOutageStops` |
| All SSDs, within the marks' lag, after an extent was opened | the drives' highest extent ID | `TestRollbackThatNoMarkCoversReusesNoExtentID` |
| Most hard disks | the mark's mirror on the SSD | `TestOriginalDrivesRegainTheStagedBodiesAfterTheSetHasRunFromOlderCopies` |
| All hard disks, after a change of the map or settings | the epoch and revision that the set has applied | `TestSetWritesNoBodyToRestoredDrivesWhileTheControlGroupIsRolledBack`, `TestRolledBackControlGroupReusesNoBucketID` |

## Decision

`recovery.Decide` returns serve, wait or stop before a replica sends a Raft message. "Confirmed" then needs no state: every recovered voter is confirmed, so all gates went.

Two checks need a catalog that has applied its whole log, so they cannot precede the election: the drives' highest extent ID, and the map and settings against the node's. They are a second pure function, `DecideTerm`, which a leader calls before it writes to a drive.

Nine processes in three pools lost power in mid-move, with ext4 shut down under them. The first listing then succeeded after 0.57 to 0.98 s with f5cd6ea (12 starts),
and after 0.55 to 0.94 s with this change (12 starts). The releases ran alternately on a heavily loaded machine. Eight earlier starts with this change took 0.74 to 1.40 s.

**When is the control group's mark current?**

| Option | Verdict |
|---|---|
| Unless the set's pool has a majority of the control votes | Rejected. It misses a copy made while the control group was down. From the copy and the control log alone, that is an ordinary power loss. |
| If the control group has had a leader without a gap | Not built. It needs clocks in followers, and gains only when a second pool is down during a change of leader. |
| If the present control leader has read the set's position | Taken. A restored or restarted control group never satisfies it. |
| Any one other pool suffices | Rejected. Two pools that are restored together confirm each other. |

So a power loss of the whole cluster waits for every pool. That is the price of giving up no detection: with one pool off, clients used to be served, and now need `cluster resume`.

**A witness without marks.** An earlier attempt failed because a new pool has no marks either, so a power loss after `pool add` would have waited for good.
Now a new pool's drives store an empty file at once. "Never had a mark" answers; a missing or damaged file does not, and is not rewritten until every mark is back.

**After a resume.** Deleting the comparison after the start would have lost a detection: a copy that an operator resumes by mistake. Keeping it in the replicas needs an
"unconfirmed" bit that each joining voter inherits. Instead the witnesses, which read each set's position anyway, tell its voters to poll again. That needs no state, and also covers a witness that was not awaited.

**A history above the applied index** cannot be compared in a poll, because the stored commit index lags. The Raft loop compares those marks as it applies them, before a leader serves.

**A voter that returns late.** Once the control votes were spread, four restored voters elected a leader, and the intact fifth then exchanged appends with it in a loop without delay.
Its last committed entry now counts as a mark, compared by term. Two versions failed their test first: the stopped voters truncated the evidence after 30 idle seconds,
and they started again when one poll of the fifth timed out. So a polling replica keeps its log, and remembers the entry.

## n voters and a quorum of q

The poll needs n-q+1 others. For an even n, that is one fewer than the quorum which the code asked for, and it is **not safe during a change of membership**. Take voters A, B and C, to which D is added.
B has the entry but not its commit, wins an election with C's vote in the old membership, and commits. C is rolled back, and polls A, the deposed leader, and D. That is n-q+1 = 2 others, and neither knows B's term.
[Even groups](even-voters.md) have the rule that followed from this.

## Models

Both call `Decide`. A rule is disabled by falsifying the evidence, so the function has no switches. Results are cached by poll, which keeps the search of five voters at its earlier size of 2.1 million states.
Disabling the size of the cold poll found no violation at first, because the model counted each absent voter as a fault. The rule exists so that one old disk is safe however many are absent, which the model now requires.
