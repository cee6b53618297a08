# A test of an override raced its deletion hold

**Found by** CI. `TestSetWithTheSameRevisionOfAnotherHistoryConfirmsNoRevocation` then failed in 30 of 150 runs, while it waited for a healthy cluster.

**Cause.** Its override loses a change that the set has, so format version 6 places a deletion hold, which `status` reports until its release. The test passed only if it read the status before the hold was logged.

**Fix.** The test now requires the hold and releases it, and its other assertions are unchanged. It passed 150 of 150 runs. The product is unchanged.
