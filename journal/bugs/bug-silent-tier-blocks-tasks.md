# A silent tier stalled the tasks of every other tier

**Found by** a model testing tiers on real processes.

**Symptom.** After one remote delete to a tier that accepted connections and never answered, a restore from a working tier was not done after 75 s.

**Cause.** One loop performed all of a set's tasks, and each pass waited for its last job. A long restore from a slow tier had the same effect.

**Fix.** Each tier has its own loop, and one more has the tasks that contact no tier. A timeout for deletes would only have shortened the stall.

**Cost.** A set's leader polls its tasks once for each tier, and once more. Each loop may use 1% of a core and 64 MiB of buffers.

**Test.** `TestSilentTierDelaysNoTaskOfAnother` in `internal/lifecycle`.
