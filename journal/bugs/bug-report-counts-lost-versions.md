# A report counted as moved the versions that an override had lost

**Found by** a model testing restores on real processes.

**How it showed.** A target was restored in mid-move and overridden. The account did not balance, but its row "Moved and verified" had versions that no longer existed.

**Cause.** Only the sources counted, and their logs were intact.

**Fix.** From format version 4, each target counts what it imports for the first time, in the state that an override takes back with the records. The account of an ended run
with an override shows the difference as missing, and not as moved. `moved_versions` stays a counter of work, which never decreases.

At first a run could end on a target's outdated report, and 1 test run in 6 showed intact versions as missing. So a run with an override polls every set again before it ends.
After a stop, the figure is right once each set has reported again, normally within a second.

A list of removals by the receipt's position was not built: it grows with the run, and a receipt can be lost while its import survives.

**Cost.** Each import updates the set's report, as each removal does.

**Limits.** A version that a stopped run had imported and not removed is not counted again by its target. It showed as missing until [a later fix](bug-report-omits-losses-of-an-earlier-run.md).

**Tests.** `TestAccountDoesNotBalanceAfterAnOverrideHasLostMovedVersions`, `TestReportNamesASetThatWasOverriddenDuringAnEarlierRunOfThePool`.
