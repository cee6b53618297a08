# Does a tier that is down starve the transitions to another?

**Suspected by** a model that once saw 27 of 200 transitions to a working tier in 2 minutes.

**Result.** It delays them, and does not starve them. A set's scan shares 64 units of concurrency among all tiers, and uploads to a silent one hold theirs until they time out.
The tier is skipped after 16 failures or an unanswered probe, which takes up to two rounds of uploads. With 200 versions for the working tier, in simulated time:

| The other tier | Its versions | All 200 are done within |
|---|---|---|
| refuses or denies requests | 200 small | 10 s |
| is silent | 200 small | 30 s |
| is silent | 16 of 15 MiB | 540 s: two upload timeouts of 260 s |

The simulated tier lacks the stall timeout of a real connection, which ends each attempt after a minute. Two such rounds would explain the 2 minutes; that was not measured.

**Not changed.** Cancelling uploads after an unanswered probe would also end large ones that progress on a saturated link. A scan for each tier would multiply the reads.

**Test.** `TestSilentTierDelaysOtherTransitionsOnlyUntilItsUploadsTimeOut`.
