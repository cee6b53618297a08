# The lists of lost versions could be incomplete

**Suspected by** a model reading the code. An operator who takes such a list as complete may erase the drives that have the only names of the lost versions.

| Command | Cause | Fix | Not taken |
|---|---|---|---|
| `set lost --catalog` with another set's directory | Neither the log nor the database names its set. | Each replica writes `set.id`, with the cluster's ID. | The drive's UUID in the directory's name, which a copy loses. |
| The same with a replica that had lagged | Nothing said how far the set had come. | The abandonment keeps the highest position that the control group knows, and the command fails after its list if the replica is behind. | |
| `object lost` during a move | It scanned the sets in the order of their IDs, and missed a record that moved to an earlier one. | It scans the sets with sealed slots first, and starts again if a slot has changed its owner. | Refusing during a run, which can last days. |

**Limit.** If the control leader is lost with the set, the known position is up to 10 s old. My first test failed for that reason.

**Tests.** `TestScanFindsABodilessVersionThatMovesToALowerSetBetweenTwoPages` and `TestSurvivingRecordsNameTheVersionsOfAnAbandonedSet` failed before.
