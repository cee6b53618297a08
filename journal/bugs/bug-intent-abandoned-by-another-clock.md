# An owner whose clock was ahead abandoned every intent of a source

**Found by** the simulation: `TestSettingsChanges`, seed 56 at 547c7326, "timeout waiting until the rules are applied". A model traced it.
The seed repeats only after the scenarios that `make simulate` runs before it in the same process. Run alone, it takes another course and passes.

**How it showed.** A run was stopped, so two versions stayed on set 2 while set 3 owned their keys. The clock of set 3's leader
was 2m48s ahead. Both versions stayed in class STANDARD. Nothing was lost. 86652148 has the same code.

**Cause.** There were two mistakes.

1. The source's leader sets an intent's `DueTime` by its clock, and the owner's leader compared it with its own. With a skew above the
   intent's lifetime (30 s for a small body), each intent was abandoned by the next poll, within a second and before the commit.
2. The refused commit is an `ErrPreconditionFailed`, which the executor takes for a change of the key. So the job counted as obsolete:
   no retry before the periodic scan an hour later, no warning and no fault in the status.

**Fix.** A leader abandons an intent only when it is due and the leader has also seen it for `minIntentLifetime` (30 s) on its monotonic
clock. After a refused commit, the job reads whether its intent still exists. If not, it fails with `errIntentAbandoned`, and is
retried and reported like any failure. No format changes.

**Cost.** A new leader deletes the object of an expired intent up to 30 s later. The poll keeps one map entry for each open intent. A refused
commit costs one more read. Skew still shortens the lifetime of a large body's intent, down to 30 s. An upload that needs
longer than the remainder fails, is retried, and shows in the status.

**Tests.** `TestOwnerWhoseClockIsAheadLetsASourceTransition` and `TestTransitionWhoseIntentWasAbandonedIsRetriedBeforeThePeriodicScan`
in `internal/lifecycle`. Both failed before the fix.

Another model read the change. It noted that a commit which is refused after its own earlier success now logs one needless failure; the retry finds nothing due.
