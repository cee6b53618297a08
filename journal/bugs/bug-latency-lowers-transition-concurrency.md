# A tier's latency lowered the concurrency of transitions to 1

**Found by** a model reviewing [the upload limiter](bug-transitions-time-out-together.md), on real processes. No release had it.

**How it showed.** With one PUT in 100 taking 11 s, transitions fell from 170 a second to 9. With every PUT taking 12 s, they ran one at a time.
Other buckets' rules waited for that scan.

**Cause.** Any upload that took over half of its timeout halved the limit, although it had succeeded, and only fast uploads raised it.

**Fix.** Only a failed upload lowers the limit, and not if a later one of a similar or larger size was fast.
Slow uploads that succeed raise it, once in four times their duration.

**Cost.** A link that slows down is noticed only when uploads fail, and a saturated link is probed until some do.
With 10 Mbit/s, 100 objects of 1 MB took about 180 s, and 201 MB were sent.
After an outage, a tier with a latency of 12 s takes up to 20 minutes to return to 64 uploads.

**Tests.** `TestLatencyDoesNotLowerTransitionConcurrency`, `TestUploadConcurrencyRecoversAtHighLatency`.
