# A test of overload failed once in 45 runs

**Found by** a model that ran it. `TestOverloadIsRefusedQuicklyAndKeepsItsThroughput` saw a PUT of 5.00 s in simulated time, against a limit below 5 s. It did so on 822da7b7 too.

**Cause.** Its 2,000 keys share write marks at random, so a few writes need a confirmation. The test's model of a slow leader queued that as a second operation: 1 s at the gateway, and twice 2 s in the queue.

**Fix.** A real leader now queues work in its [start window](bug-overload-causes-elections.md), which a confirmation bypasses. The model does the same. The limit and the workload are unchanged, and the slowest PUT of 82 runs took 3.09 s.
