# The tier scrub skipped versions that transitioned before their move

**Found by** a model testing tiers. The fix for [versions that were counted twice](bug-revision-counted-twice.md) caused it; no release has it.

**How it showed.** After a diversion, 200 older versions were tiered and their remote objects deleted. The scrub reported none checked and none lost.

**Cause.** The scrub chose its buckets, and took a set for empty, by counters that omit an owner's revisions of a source's versions.

**Fix.** A set that has sources or sealed slots scans all its versions, and is empty only without records. A model testing the fix found that it first missed the sealed slots.

**Cost.** Such a set also reads the records of buckets without tiered versions.

**Test.** `TestScrubChecksVersionsThatTransitionedBeforeTheirMove`.
