# A report showed an earlier run's lost versions as verified

**Found by** a model testing the [count of lost versions](bug-report-counts-lost-versions.md), on real processes. **Open:** the report bounds this loss, but does not count it.

**How it showed.** A decommission was stopped and started again, and its target was overridden from a copy that predated both runs. Of 684 lost versions, the report had 159 as missing.
With the override between the runs, it had all 1,500 as "Moved and verified", although 518 were lost.

**Cause.** A target's count of imports starts again with each run, and an ended run's reports are never collected again.

**Fix.** What a run had moved before a later override leaves "Moved and verified" for the row "Unchecked after an override", and the report says that any of it may be lost.
In JSON, `moved` stays the sum of the runs, and `unchecked_after_override` is that part of it.

An exact count was not built. It needs a count of imports that outlasts the runs, in the sets' replicated state, and a comparison of it outside a run.

**Cost.** The versions are unchecked also after an override that lost none of them.

**Tests.** `TestVersionsOfARunThatEndedBeforeAnOverrideAreUnchecked`, `TestReportDoesNotShowUncheckedVersionsAsVerified`;
`TestKnownIssueReportDoesNotCountTheLostVersionsOfAnEarlierRun` is expected to fail.
