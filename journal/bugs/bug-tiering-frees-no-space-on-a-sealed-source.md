# Open: tiering frees no space on a set that has diverted its writes

**Found by** a model testing tiers, on real processes.

**How it shows.** A full pool diverts its writes, and a rule then tiers its versions. They are listed in the tier, but the pool stays full. Nothing is lost, and a delete frees the space.

**Cause.** The transition is a revision at the new owner. The sealed source keeps its record and body, because its reclaimer removes only what has a tombstone.

**Not fixed.** The owner's revision covers the source's record, but is counted only once that record is imported, so removing it on the receipt alone would falsify the counts.
The reclaimer would have to take the walk's steps outside a run, and learn of transitions, which no count shows it. That adds a path that removes live records, and was not attempted.

Two designs were rejected by reading, without a run:

| Design | Why not |
|---|---|
| The reclaimer imports the record without its location, and removes it against the receipt | Records would move after a stop and without a command. A tier scrub repeats itself only after a run or a handoff, so it could miss such a version. |
| The source keeps the record and drops its location | It needs a new log entry, and the walk takes no locks only because a sealed record keeps its body. |

**Test.** `TestKnownIssueSealedSourceKeepsTheBodyOfATieredVersion`, an expected failure.
