# A restored pool that lacked exactly one log entry was confirmed

**Found by** a model testing the [comparison of histories](bug-restored-pool-outgrows-its-mark.md), on real processes.

**How it showed.** The pool started before the control voters, and then served without that write permanently.

**Cause.** The copy ends at index N, and the mark is N+1. The new leader's empty entry takes N+1 and its skip N+2, so the history at the mark is still the shared one.

**Fix.** The mark also has the set's position, which counts commands and not entries. A catalog that has skipped that position contradicts the mark.

| Option | Why not |
|---|---|
| An empty entry when the leader becomes idle | A second election or a change of members before the skip hides the loss again. |
| A lower index for the skip | It stops an intact set whose mark was taken between the two entries. |

**Cost.** One number in each skip, summary and mark, from format version 4. No log entry.

**Test.** `TestRestoredPoolThatLacksOneEntryStopsWhenTheControlGroupReturns`.
