# A replica's transitions waited for a position that never came

**Symptom.** After transitions began to wait for the archive of their intents, `TestReplicaTakesNoWritesAndExpiresNothing` failed in every run. No release had the bug.

**Cause.** The wait took the position of the intent's sequence for one of the log. In an imported or mirrored bucket that has the bucket's `SequenceBase` added. The author's tests and the review had only plain buckets.

**Fix.** The wait removes the offset. No other user of the archive's positions takes them from a sequence.
