# A diversion that lost its leader reported success

**Found by** a model reviewing [the end of a diversion's retries](bug-diversion-loop-after-leadership.md), on real processes.

**How it showed.** The control leader got SIGTERM while a PUT waited for its full set's diversion. The PUT got 507 although another pool was empty, in 10 of 11 runs.

**Cause.** After its term the handler measured nothing, changed nothing and returned no error, so the gateway did not ask the next leader.

**Fix.** The handler returns the error of its term's context.

**Cost.** None.

**Test.** `TestRetriesOfADiversionEndWithTheLeadership`.
