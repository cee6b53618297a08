# The figures of a decommission stood still while a stop waited for a node

**Found by** a model running `run-operator.sh`, which reported `not-paused`: 25 versions were counted as moved 5.3 s after a window had closed.

**How it showed.** With a node down, `moved_versions` changed only in the moments after each refusal of a stop. Versions that had moved when the pause began thus appeared in the middle of it.

**Cause.** In a decommission, the loop that logs progress also moves the control votes off the pool, and took the map's lock each time to see whether it had to. A stop holds that lock for the 5 s in which it waits for a node.
Until [refused stops ceased to halt the move](bug-refused-stops-starve-run.md), there was no progress to miss.

**Fix.** The loop takes the lock only if a vote has to move. No cost.

**Test.** `TestProgressOfADecommissionAdvancesWhileAStopWaitsForANode`.
