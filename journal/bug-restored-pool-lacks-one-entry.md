# Open: a restored pool that lacks exactly one log entry is confirmed

**Found by** a model testing the [comparison of histories](bug-restored-pool-outgrows-its-mark.md), on real processes.

**How it shows.** The pool starts before the control voters, and then serves without that write permanently.

**Cause.** The copy ends at index N, and the mark is N+1. The new leader's empty entry takes N+1 and its skip N+2, so the history at the mark is still the shared one.

**Not tried yet.** A leader could log one empty entry when it becomes idle. Lowering the skip's index would stop an intact set whose mark was taken between the two entries.

**Test.** `TestKnownIssueRestoredPoolThatLacksOneEntryIsConfirmed`, an expected failure.
