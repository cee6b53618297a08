# A move could ignore a pause, exceed its throttle, or be blocked by one batch

**Found by:** a model reviewing the move. Each case was then reproduced in a test.

**How it showed:** A leader whose settings were older than its set's moved data during a confirmed pause. Ten resumes of 0.1 s at 400 KB/s
copied 4.8 MB. At 10 KB/s, one batch that kept failing held up all other versions for its target.

**Cause:** The walk followed only its node's copy of the settings. The leader gave out permits during a pause, which the workers all used at
its end. The work of a failing batch counted towards the limit of what is in flight.

**Fix:** A leader walks only while its settings are as new as its set's, and gives no permit during a pause, which also stops a worker with
old settings. A batch that has failed no longer counts towards that limit, unless a catalog was unavailable: admitting further batches
during an outage made the forecast after it wrong in 11 of 24 runs of `TestRunReportsFailureDuringALongOutageAndThenCompletes`. Two cases cannot be changed. A set that is cut off from the
control group as a whole cannot learn of a pause, which names it as unconfirmed. Sources of the release with format version 2 use a
coordinator of their own, so a rate can be exceeded while they share a cluster with later builds.

**Cost:** A leader that cannot reach the control group stops walking once its set has newer settings.

**Test:** `TestLeaderWithOlderSettingsThanItsSetMovesNothing`, `TestPauseEarnsNoThrottleCredit` and
`TestFailingBatchDoesNotBlockItsTargetUnderASlowThrottle` in `internal/migration`.
