# The test of a paced flush failed once at a close

**Found by** the full CI, on a loaded machine. The test was wrong, and the product was not.

**How it showed.** `TestFlushIsPacedOnlyForClients/close` measured a duty cycle of 0.825, and expected 1 within a tenth.

**Cause.** The test runs in simulated time. It called `Close` at the very instant at which the flush's first write ended, so the scheduler decided which came first.
If the flush did, it slept once, for 5.6 ms, as it may. A `Close` that is one nanosecond later gives the same 0.825 every time.

**Fix.** `Close` now begins in the middle of that write. The limit is unchanged.
