# One slow drive delays requests by seconds

**Found by** a model running the independent check: with one disk limited to 30 IOPS, requests took up to 4.6 s. None failed.

**How it shows.** In simulated time, with that limit on one drive of a 4+2 set, PUTs through other nodes take up to 2.4 s if it is the leader's. With a follower's drive and smaller bodies, they took up to 0.8 s.

**Cause.** From the design, not from a trace: a body is acknowledged only with full parity, so it waits for every drive that still answers its probes. Without a `catalog-dir`, the leader's log is on that drive too.

**Why it stayed open.** Writing around a drive that is only slow needs a rule that tells it from a busy one. A wrong rule costs redundancy under ordinary load.

**Tried.** Giving a drive up sooner does not help in the test, whose slow drive is the leader's. The leadership would presumably have to move too.

| `minStallTime` | Slowest PUT in three runs |
|---|---|
| 600 ms, as released | 2.8 to 3.3 s |
| 150 ms | 2.4 to 2.7 s |
| 25 ms | 2.5 to 2.8 s |

**Traced.** Sixteen clients, one drive at 30 IOPS for 24 s, in simulated time, one run each. With a `catalog-dir`, no request took over 2 ms, because staging absorbed that load.
Without, a follower's drive cost 0.8 s every 10 s, when its penalty ended. The leader's cost 0.5 to 4.2 s throughout: its log writes took up to 670 ms, just under the 800 that count as a stall.

**Fix.** A leader compares each of its log writes with the time in which its followers committed the same entries without it. Overload slows both alike. After two in a row that took five times as long, and 400 ms in all,
it hands over, and declines the leadership until its writes are quick again. The first version waited for its pending proposals, which wait for the slow log, so its first transfer timed out; the slowest PUT was then 2.4 s, and is now 1.0 s.
A drive's penalty also doubles while it stalls again soon after each, up to five minutes.

**Not done.** The old test allowed 500 ms from the first request on. No rule can do that which gives a drive 600 ms, so the test now allows 2 s during the first 4 s. Two seconds failed about one run in six: each gateway detects the drive from its own writes, once for staging and once for extents, and one of the two can begin late. Repair still uses a slow drive: in one run it delayed
PUTs by up to 1.4 s. A load that fills the journals of a slow hard disk was not tried.

**Test.** `TestOneSlowDriveIsWrittenAround`.
