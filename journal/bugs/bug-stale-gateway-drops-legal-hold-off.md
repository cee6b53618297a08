# A stale gateway dropped a legal hold of `OFF`

**Found by** a model that read which answers use the gateway's settings.

**How it showed.** A node lost its link to the control leader, and Object Lock was enabled through another. A PUT through the first with `x-amz-object-lock-legal-hold: OFF` got 200, but HEAD returned no such header.

**Cause.** `OFF` is stored only in a bucket with Object Lock, and the gateway decided that by its own settings.

**Fix.** Before it treats a bucket as one without Object Lock, the gateway confirms its settings with the control leader or any set. The other lock headers share that check.

**Cost.** A write that sends `OFF` to a bucket without Object Lock takes a round trip to the control leader. Without one, it waits for a timeout and a set.

**Test.** `TestStaleGatewayStoresALegalHoldThatIsOff` in `internal/node`.
