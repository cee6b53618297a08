# Requests to a set without a quorum took a node's request slots

**Found by** a model testing S3 clients beside a failed set, on real processes.

**How it showed.** With 200 GETs a second for a set without a quorum, a quarter of the GETs of a healthy set got `SlowDown` through the same node.

**Cause.** Each request waited for 11 to 17 s, however long the set had been down.

**Fix.** Once a call has used up its retries, and until one gets an answer, 32 calls wait for that set. Others get their 503 after 1 s. A failover that fails no request starts no limit.

**Cost.** In an outage, a request can be refused although the set would have returned within its timeout.

**Second fix.** Until the first timeout the slots still filled: 1 of 37 GETs failed, instead of 9 of 38. An earlier limit would have failed requests in an ordinary failover.
A waiting request now moves to [its set's own budget](../set-budgets.md).

**Tests.** `TestFewCallsWaitForASetThatHasNoQuorum`, `TestRequestsToASetThatHasJustFailedTakeNoRequestSlots`, `TestSetThatIsDownTakesNoSlotsFromTheOthers`.
