# A generation that never committed made a live group discard its logs

**Found by** a model reviewing overrides; reproduced in process.

**How it showed.** The leader of an override logged its generation and crashed before the commit. A second override, on a clock that was behind, started a lower
generation and took writes. When the first leader returned, the live voters discarded their logs. In a variant, the second override's only voter held that entry,
applied it, and so removed itself.

**Cause.** A replica adopted any unapplied generation that was at least the one it had met. And a new generation ignored the unapplied entries of its own log.

**Fix.** A replica adopts only the very generation that it meets. With a higher unapplied one it keeps its log and answers no poll of the lower one, until
that entry's voters have no quorum left: they have joined another generation, or are lost. It then discards its log. A new generation is above every one in the log.

**Rejected.** Only replacing `>=` by `==`. A voter then discards a committed entry that it has not applied, and the later override loses its quorum.

**Cost.** Such a replica stays out while the voters that could decide are absent and not evicted. No format changes.

**Tests.** `TestUncommittedGenerationDoesNotOutrankALiveOne` and `TestOverrideStartsAGenerationAboveAnUnappliedOne`.
`TestVoterKeepsAGenerationThatAnAbsentVoterMayHaveApplied` fails with the rejected fix.
