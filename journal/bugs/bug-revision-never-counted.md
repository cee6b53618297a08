# A tiered version was counted by no set after a move

**Found by** the simulation (3 of 40 seeds), before any release: "the counters show 351 versions, but the records sum to 352".

**Cause.** The owner counts its revision of an empty or tiered version only once the source's record is imported. During a run, the reclaimer of a full set's
diverted slots also removed source records that such a revision covered, without an import. No version was lost, but the owner never counted it.

**Fix.** The reclaimer removes only records whose receipt is a tombstone, as it does outside a run.

**Cost.** In a diverted slot, the local body of a version that has transitioned since stays on the full set until the slot returns or moves, also during a run.

**Test.** `TestReclaimerLeavesTheOriginalOfARevisionToTheWalk` in `internal/migration`.
