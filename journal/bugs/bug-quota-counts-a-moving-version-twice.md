# Open: a quota counts a moving version twice

**Found by** a model testing real processes, which saw it twice, and reproduced in process.

**How it shows.** A bucket had room for one more object during a throttled move, with `catalog-dir` and without a fault. Of 900 pairs of a delete and a PUT, 27 PUTs got `QuotaExceeded`. Most refusals in a row followed a stop and a start.

**Cause.** A version counts at its target from its import, and at its source until its removal, which waits for the target's archive. The [second reading](bug-quota-counts-deleted-versions-during-a-move.md) of a refusal can fall within that wait.

None of these was built:

| Fix | What stands against it |
|---|---|
| Answer `SlowDown` while the excess is below the bytes in flight | A bucket that is really full would get it throughout a move. |
| Let the owner's scan measure imported records at their source too | In 300 ms it finds few of those in flight in a large bucket. A copy that arrives after the reading would be subtracted, and let writes pass the quota. |
| **Count each bucket's imported and removed bytes in the logs, and subtract their difference** | The intended fix. It is exact whenever the sets are read, but changes the format, and the difference must be reset after a loss. It would correct `bucket usage` too. |

**Test.** `TestKnownIssueQuotaCountsAMovingVersionTwice`, an expected failure.
