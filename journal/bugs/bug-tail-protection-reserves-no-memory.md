# The protection of a tail after a failed repair ignored the memory limit

**Found by** a model reviewing repair; reproduced in process.

**How it showed.** The step ran while all of the node's 128 MiB for repairs were taken. By reading, a full drive makes up to 256 extents of a batch take it at once, each with the pieces of 12 MiB.

**Cause.** `protectTailAfterFailure` did not call `reserveBuffers`.

**Fix.** It reserves m+2 times each span.

**Cost.** Fewer tails are protected at a time.

**Test.** `TestProtectionOfATailAfterAFailureWaitsForRepairBuffers`.
