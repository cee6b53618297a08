# One stall delayed the remote deletes by up to a minute

**Symptom.** `TestFormatFixtures/0.1.0` failed once, at a load of 400 on 32 cores: the pending remote delete was not done within 60 s. The set had a stable leader for the last 45 s, and logged no failed action.

**Cause, inferred.** A poll of the tasks sleeps 100 times as long as it has read, by the wall clock. A new leader's first poll deletes nothing, because it waits 12 s for the reads' leases.
The same log has stalls of 0.3 to 0.8 s, and one of those within that poll delays the second by 30 to 60 s. The polls are not logged, so we have no direct proof.

**Fix.** The delay follows the shorter of the last two passes. A large table is still polled with 1% of a core. `TestOnlyRepeatedSlowPassesDelayTheNextPoll` tests that rule, not the stall.
