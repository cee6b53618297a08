# A gateway's old counter lets writes pass a quota

**Open.** Found by a model that tested the fixes of quotas on real processes. Commit 86652148 has it too.

**How it showed.** Two gateways wrote once, a third filled the bucket, and a set lost its quorum. The full bucket of 40 MiB took 4.5 MiB more in 40 s.

**Cause.** `lacksCounters` takes any stored counter of a silent set for known, although it may have been 60 s old when the outage began, and a surviving replica has the right one.

**Intended fix.** Ask the replicas also for a late set whose last successful reading is older than `maxReadingAge`. It has not been tried.

**Test.** `TestKnownIssueOldCounterOfASilentSetAdmitsWritesToAFullBucket`.
