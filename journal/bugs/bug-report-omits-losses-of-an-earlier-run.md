# A report showed an earlier run's lost versions as verified

**Found by** a model testing the [count of lost versions](bug-report-counts-lost-versions.md), on real processes.

**How it showed.** A decommission was stopped and started again, and its target was overridden from a copy that predated both runs. Of 684 lost versions, the report had 159 as missing.
With the override between the runs, it had all 1,500 as "Moved and verified", although 518 were lost.

**Cause.** A target's count of imports starts again with each run, and an ended run's reports are never collected again.

**Fix.** From format version 4, a set's report carries the sums of its removals and imports in all earlier runs, which an override takes back with the records. The control state keeps each set's sums at the start and
the end of a run. If a set begins a later run below that end, the difference was lost. So no comparison is needed outside a run.

At first, real processes showed 524 versions as missing where 176 were lost: the second run had ended on its target's outdated report.
So a run polls every set again before it ends if there was an override since its pool's first decommission.

The same sums end two overcounts of "Missing after an override". A target does not count a version again that a stopped run had imported and not removed, or that an overridden source moves a second time.
A test showed 2 intact versions as missing. Such a surplus of imports is now carried into the next run.

Counts cannot tell which versions they are, so a counted import that was never removed as moved can hide a lost one. "Unchecked after an override" bounds that. It also keeps the surviving versions of a run
that ended before an override, which was the first fix: a rebalance may have moved them on. In JSON, `unchecked_after_override` is a part of `moved`.

**Cost.** Up to 400 bytes of control state for each set in each of the last 32 runs. An older run's losses are only unchecked. Versions are unchecked also after an override that lost none of them.

**Tests.** `TestReportCountsTheLostVersionsOfAnEarlierRun`, `TestVersionsOfARunThatEndedBeforeAnOverrideAreUnchecked`, `TestVersionsThatAnOverriddenSourceMovesAgainAreNotMissing`,
`TestLossOfARunLiesBetweenItsBounds`, `TestReportDoesNotShowUncheckedVersionsAsVerified`.
