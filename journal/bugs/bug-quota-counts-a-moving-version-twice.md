# A quota counted a moving version twice

**Found by** a model testing real processes, which saw it twice, and reproduced in process.

**How it showed.** A bucket had room for one more object during a throttled move, with `catalog-dir` and without a fault. Of 900 pairs of a delete and a PUT, 27 PUTs got `QuotaExceeded`. Most refusals in a row followed a stop and a start.

**Cause.** A version counts at its target from its import, and at its source until its removal, which waits for the target's archive. The [second reading](bug-quota-counts-deleted-versions-during-a-move.md) of a refusal can fall within that wait.

| Option | Verdict |
|---|---|
| Answer 503 while the excess is below the bytes in flight | A bucket that is really full would get it throughout every move. |
| Count each bucket's imported and removed bytes in the logs, and subtract their difference | Exact whenever the sets are read. But a source cannot tell whether a deleted version had been imported, so the difference drifts, as it does after a loss. |
| **Let the owner's scan measure copies at their source too** | Chosen. Nothing is stored. |

**Fix.** From format version 6, the owner scans each partition from the first key that a source still has. A move removes in key order, so the copies in flight come first.
The counters are read before and after the scan. The higher of each pair gives an upper bound, which grants a write, and the lower gives a lower bound, which refuses one.
So a copy that arrives during the scan lets no write pass the quota. A write between the bounds waits for further readings, and gets 503 after 2 s.

**Cost.** At its quota during a move, a reading calls each set twice. A bucket that is really full gets 503 after 2 s, instead of `QuotaExceeded`, while there is no useful lower bound:
its versions move during every reading, the scan exceeds 0.3 s, a set does not answer, or a slot has two sources with records of the bucket.

Another model read the change. It found that the old counter of a late source gave too high a lower bound, which is corrected.
The 503 at first had the error after which a gateway decides by itself, so several could have granted the same room. It now has its own.

A model testing real processes then still got `QuotaExceeded` just after a stop. Slots return to a set that counts versions whose tombstones are at its new source, and during the handoff no set reports a source.
The source now names its tombstones, and a reading in which the sets' slots do not add up has no lower bound.
Its script then showed one more, as a run ended. The likely cause is a source that answered before its last removal, and an owner that answered after it. A sealed slot now asks for the second reading too; no test forces that order.
That model also saw 503 for 25 s while slots had two sources. It lasts until one of them has given up its records, and is open.

**Tests.** `TestQuotaIsExactAroundAStop`, `TestQuotaCountsACopiedVersionOnce`, `TestQuotaIsExactThroughoutAMove`, `TestBoundsIncludeTheSizeOfAMovingBucket`. `TestKnownIssueFullBucketGets503WhileAMoveHidesItsSize` is an expected failure.
