# Open: one slow drive delays requests by seconds

**Found by** a model running the independent check: with one disk limited to 30 IOPS, requests took up to 4.6 s. None failed.

**How it shows.** In simulated time, with that limit on one drive of a 4+2 set, PUTs through other nodes take up to 2.4 s if it is the leader's. With a follower's drive and smaller bodies, they took up to 0.8 s.

**Cause.** From the design, not from a trace: a body is acknowledged only with full parity, so it waits for every drive that still answers its probes. Without a `catalog-dir`, the leader's log is on that drive too.

**Not fixed.** Writing around a drive that is only slow needs a rule that tells it from a busy one. A wrong rule costs redundancy under ordinary load.

**Tried.** Giving a drive up sooner does not help in the test, whose slow drive is the leader's. The leadership would presumably have to move too.

| `minStallTime` | Slowest PUT in three runs |
|---|---|
| 600 ms, as released | 2.8 to 3.3 s |
| 150 ms | 2.4 to 2.7 s |
| 25 ms | 2.5 to 2.8 s |

**Test.** `TestOneSlowDriveDelaysNoRequest`, an expected failure. It also requires that no PUT fails.
