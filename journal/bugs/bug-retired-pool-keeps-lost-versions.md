# A retired pool took its list of lost versions with it

**Found by** a model reading the code.

**How it showed.** On complete nodes, `tier lost` named 300 versions. A short decommission was safe to power off, the pool was switched off, and the list was empty.
A scrub that the run had overtaken never checked its remaining versions. During a handover, one `tier lost` also named only 212 of the 300.

**Cause.** A set's leader hands its entries over, and asks for a repeat of the scrub, in the background. The final scan looked at neither.
`tier lost` read each set once, and missed an entry that moved between the reads of its new and its old set.

**Fix.** The run ends only when each set of the pool has no entry and no running or requested scrub. A scrub ends within a second of its set becoming empty,
instead of finishing a chunk of up to 1,024 versions. `tier lost` reads every set twice.

**Cost.** A decommission can end a few seconds later. No format changes.

**Tests.** `TestRetiredPoolHasHandedOverItsLostVersions`, `TestScrubThatADecommissionOvertakesChecksEveryVersion` and
`TestListOfLostVersionsIsCompleteDuringItsHandover` in `internal/control`.
