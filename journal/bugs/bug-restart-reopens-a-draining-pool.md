# A cut-off draining pool took new versions after a restart

**Found by** a model testing decommissions on real processes.

**How it showed.** A pool acknowledged the map of `decommission start`, and was cut off before the outcome. It refused writes, but took them again for 7 s after a restart. They moved later, and none was lost.

**Cause.** A pending map became undecided by a timer in memory, which began again when the map was loaded.

**Fix.** A pending map that is loaded from disk is undecided at once.

**Cost.** A node that restarts during a command refuses writes to the moving slots of the sets that it leads until it learns the outcome.

**Test.** `TestUndecidedMapBlocksWritesAfterARestart` in `internal/control`.
