# The earlier of two overrides won

**Found by** a model testing overrides on real processes.

**How it showed.** One node of three was overridden alone and stopped. The other two were overridden next, and took writes. When the first returned,
every write since the second override was gone, and `status` was healthy.

**Cause.** An override with a quorum kept generation 1, so the live majority discarded its logs for the first override's generation 2. Two only voters
both chose generation 2, and one then applied the other's entries to its own catalog.

**Fix.** Every override starts a generation, numbered by the clock in milliseconds, or above every known one. With a quorum, the leader logs it as a membership entry with the
same voters, and proposes no command before that. A voter that has this entry but has not applied it adopts it instead of discarding its log.
An only voter takes a new ID, and a leader that polls a higher generation now yields to it. Without these two, the leaders of two generations appended to each other's logs when a partition healed.

| Rejected | Why |
|---|---|
| One only voter for every override | The catalog would have one copy until the others had fetched it. |
| A clock in the term, and a new generation only when an old one returns | A cold start takes the highest generation, whatever the terms. |

**Cost.** One more round after an override. A voter that was absent from an override with a quorum now copies the catalog instead of catching up. At format version 2 the control group's
mark has no generation, so a complete cold start ignores it after any override. The entry has the old format, and the previous release applies it alike.

**Limits.** Survivors that share nothing have no order but their clocks. A leader of the previous release starts no such generation. `models/recovery` has no overrides, so only tests cover this.

**Tests.** `TestLaterOverrideOutranksAnEarlierOne`, `TestFencedMajorityCannotChangeTheNewGenerationAfterAPartition`, `TestVoterThatHasNotAppliedTheNewGenerationKeepsItsLog`.
`TestOverrideStartsAGenerationAboveEveryMark` expected the numbers 2 and 3. It now stores a mark that is ahead of the clock, and expects the next number.
