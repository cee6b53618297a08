# A gateway's old counter let writes pass a quota

**Found by** a model that tested the fixes of quotas on real processes. Commit 86652148 has it too.

**How it showed.** Two gateways wrote once, a third filled the bucket, and a set lost its quorum. The full bucket of 40 MiB took 4.5 MiB more in 40 s.

**Cause.** `lacksCounters` took any stored counter of a silent set for known, although it may have been 60 s old when the outage began, and a surviving replica had the right one.

**Fix.** A node asks the replicas of every set whose counters are older than 5 s, so also again during an outage. It drops a counter that it has not followed for 5 s, unless the set was silent already.

**Cost.** While every replica of a set is down, a bucket with a quota whose last write preceded that by 5 s gets 503. That took a minute before. A node that writes such a bucket calls the voters of a silent or overloaded set every 5 s. Another model read the change, and found no fault.

**Tests.** `TestOldCounterOfASilentSetYieldsToThatOfAReplica`, `TestOldCounterOfASetWithoutAnyReplicaAdmitsNoWrite`.
