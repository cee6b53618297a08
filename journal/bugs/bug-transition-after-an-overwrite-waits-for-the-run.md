# A transition that a client's write had made due waited for the run

**Found by** a model testing lifecycle rules during moves, on real processes.

**How it showed.** In a paused decommission, a client overwrote 40 keys. None of their noncurrent versions was tiered until the run resumed.

**Cause.** The owner left each transition to the set with the body. That source saw only its own record, for which nothing was due.

**Fix.** During a run, the owner itself transitions a version that has got a newer version or a new revision since the handoff. It uses the same log entries.

**Cost.** Such a body crosses the network once more. If the source finds the transition due as well, both can upload it; the second commit is refused and its object deleted.

**Test.** `TestTransitionThatAWriteMakesDueDoesNotWaitForTheRun`.
