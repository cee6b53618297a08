# The test of urgency failed after the log's gate was doubled

**Found by** a model that ran the package's tests. `TestTargetWithMoreWorkTakesItFaster` failed in half of its runs, with a ratio of exactly 2 where it needs more.

**Cause.** Its network had 20 ms of jitter. At twice the rate, the urgent flow's four imports in flight limited it before its gate did, while the other flow became faster.

**Fix.** The test has 8 ms of jitter and twice the records, so both gates are the limits again. The assertion is unchanged, and the ratio was 3.7 to 4.2 in 12 runs.
