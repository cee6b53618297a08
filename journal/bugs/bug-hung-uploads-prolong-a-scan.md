# A tier whose PUTs hang held up a set's other lifecycle actions for minutes

**Found by** a model testing the adaptive concurrency of transitions, which caused it. No release has it.

**Symptom.** For 280 s nothing expired in another bucket, and `status` was healthy.

**Cause.** A scan skips a tier after 16 failures, and reports them when it ends. At a concurrency of 1, that took 16 timeouts in a row.

**Fix.** A failure after a timeout counts once for each upload that would have run beside it at the full concurrency.

**Test.** `TestTierWhoseUploadsHangIsSkippedAsSoonAtALowConcurrency`.
