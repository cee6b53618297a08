# `status` called a working set unavailable

**Found by** a model running the independent check, after a `node replace` and beside a slow disk.

**How it showed.** With one caller of `status`, 40 kills, pauses, replacements and slow disks in simulated time did not show it. With four callers at once, as that check has, every kill of a set's leader did.

**Cause.** A successful read proves a set's quorum only if no member has reported since the read began. A read that waited for an election was thus outranked by another caller's poll from during that election.
The status said "unavailable" just after the set had answered.

**Fix.** Such a set is read once more. The rule, on which `node check` and evictions rely, is unchanged. A set that really has no leader for 1.5 s is still called unavailable.

**Cost.** One more read of such a set.

**Test.** `TestSetThatAnswersAfterAnElectionIsNotCalledUnavailable`.
