# A simulation seed could have two different logs

**Found by** a model whose `make simulate` failed in `TestBuildReplayable`. On that commit, seed 1 took a second course in 3 of 14 runs.

**Cause.** A trace of the scheduler showed one difference: the bubble's root goroutine, which runs the timers, woke once more at an instant when none was due. Presumably a stale timer was first
in the heap, whose order depends on addresses. That wake-up drew a random number, which shifted all later ones. The product was not at fault.

**Fix.** The root draws no number when it is woken.

**Test.** `TestBuildReplayable`. With the fix in effect from just before that instant, 2 of 18 runs had the additional wake-up, and all 18 the same log.
