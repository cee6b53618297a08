# A few objects whose PUTs hang slowed down a set's other transitions

**Found by** a model testing the adaptive concurrency of transitions, which caused it.

**How it showed.** A tier never answered the PUTs of 10 objects. Of 600 others, 192 were still local after 240 s; without the adaptation all were tiered in 15 s.

**Cause.** The timeouts lowered the limit to 1, from which it rose by a quarter every 10 s. At 1, a single timeout also made a pass skip the tier, so each pass ended at the same key.

**Fix.**

1. An upload that timed out alone only divides the limit. That is not enough, because its retries still reach 1.
2. A fast upload raises the limit at once to what its measured bandwidth allows for objects of the failed size.
3. A pass uploads last, in random order, the keys whose previous upload timed out.

| 10 hung objects, in virtual time | Before | With 1 and 2 | With all three |
|---|---|---|---|
| of a few KB | 135 s | 30 s | 25 s |
| of 1 MiB | 92 of 600 after 12 minutes | 269 of 600 after 30 minutes | 2 minutes |

**Cost.** Objects that become due during a pass still wait for it, and it can take two timeouts, each of 20 s plus the hung object's duration at 4 KiB/s.
The adaptation stays, because without it a slow link tiered almost nothing.

**Tests.** `TestOneHungUploadKeepsTheConcurrencyOfAnIdleSet`, `TestConcurrencyRecoversBesideUploadsThatAlwaysHang`, `TestHungLargeUploadsDoNotStarveLaterKeys`.
