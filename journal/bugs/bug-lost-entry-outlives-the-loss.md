# `tier lost` kept naming versions whose objects were back

**Found by** a model testing tiers on real processes.

**How it showed.** After a diversion or a stopped run, 100 objects were lost and put back. Two scrubs found none lost, but `tier lost` and `status` still named them, and advised deleting them.

**Cause.** An entry follows its key to the owner. Only the source's scrub visits the record, and it looked only in its own list.

**Fix.** A scrub that reads the object of a key that another set owns also removes that set's entry.

**Cost.** One read at the owner for each such version, at most 100 a second. The source's scrub waits while that owner is down.

**Test.** `TestScrubOfASourceRemovesTheOwnersEntryOfAReadableVersion` in `internal/lifecycle`.
