# Requests stalled for seconds while two pools were cut from each other

**Found by** a model testing the [relays around failed links](bug-partial-partition-of-a-leader.md).

**Symptom.** Long after the cut, single requests took up to 10 s. In a simulated cluster of 14 nodes with 3 ms of jitter, 24 requests took over 1 s within 70 s.

**Cause.** A relay that is slower than its peers declines calls, so that the caller goes directly. It still passes probes. A caller without a direct link therefore chose it again and again.
With that rule switched off, no request in the same cluster took over 1 s.

**Fix.** From format version 4, such a caller uses a method that a slow relay does not decline. One that has just resumed from a pause still declines, because its requests may be stale.
Letting slow relays fail the probes too was rejected: the only relay may be a slow one.

**Test.** `TestSlowRelayDoesNotDeclineCallsAroundAFailedLink`.
