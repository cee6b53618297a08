# Quotas and traffic totals lacked counts

**Found by** models that tested quotas and billing on real processes. The second and fourth row were stated limits.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 20 s after an outage, a healthy cluster accepted a PUT to a bucket over its quota. | A set stayed "late" until the next reading, which therefore did not wait for it. | That state expires after 5 s, and a silent set's counters after a minute without readings. | `TestQuotaHoldsAfterAnEarlierOutageOfItsSet` |
| A set that did not answer counted as empty. | A missing counter was read as zero. | The node asks the set's replicas. Without any, the size is unknown and the write gets 503. | `TestSilentSetNeverCountsAsEmpty` |
| `pool remove` lost up to 30 s of its nodes' traffic. | A removed node can no longer report. | The nodes are flushed first, also for an eviction or a replacement. | `TestRemovedPoolReportsItsLastTraffic` |
| All traffic totals were lost with the control group's log. | The nodes' views do not have them. | One set keeps a copy, from which each new leader raises its totals. | `TestTrafficOutlastsTheLossOfTheControlLog` |

A copy in the settings would be restored with them, but would send every node and set a new revision every few minutes.

**Cost.** A bucket with a quota can get 503 while all replicas of any set are down. Those three commands take up to 2 s longer if a node hangs. The first set logs the changed totals every 5 minutes, at most 6 MB.
The second and fourth fix need format version 6.

**Not changed.** A killed node loses the counts since its last report, and the loss of the control log those of up to 5 minutes; avoiding that takes a synchronous write for each GET.
The [successor of the deciding node](bug-failed-arbiter-forgets-its-claims.md) has its own entry.

Another model read the change. It found that an empty replica's zero counted as known, which is corrected; a replica that lags can still count too little.
It also found that a page which a set's restore loses is written again only when it changes, or by the next control leader.
