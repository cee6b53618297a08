# A scrub of remote objects missed the versions that moved during it

**Found by** a model testing tiers on real processes.

**Symptom.** A scrub that overlapped a decommission ended with nothing skipped, but `tier lost` named only 120 to 199 of 600 lost objects.

**Cause.** Each set scans its own records once. A record left its source ahead of that set's cursor, and arrived behind the target's, or after the target had finished.

**Fix.** Only the source knows that its scrub is incomplete. It stores its last seal epoch, its run and its count of moved tiered versions while no scrub is pending.
If they change before its scrub ends, it asks every other set for a repeat, within a second, because its pool may soon be powered off.
A set repeats once no run is active, and reports no end until then. All of this is in new properties, which the previous release ignores.
Scrubbing after every run would be simpler, but a move promises to send no request to the tier.

**Cost.** A scrub that overlaps a run or a handoff is repeated, and ends only after the run. A run that needs no handoff, and begins and ends within
one request of the scrub, goes unnoticed. The first fix compared the map's epoch, which has no such gap. A model testing it showed that each replaced drive then
started another pass, without end.

**Tests.** `TestScrubThatOverlapsAMoveChecksEveryVersion` and `TestChangeOfTheMapWithoutAMoveRepeatsNoScrub` in `internal/lifecycle`.
