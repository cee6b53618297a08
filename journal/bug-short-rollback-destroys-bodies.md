# A rollback of every voter by under 10 s destroys the newer bodies

**Found by** a model [reviewing commit marks](override-gaps.md). **Open.**

**How it shows.** After a crash, every SSD of a set goes back by less than the marks' lag, in which no extent was opened. The set starts without a warning, and repair cuts off the lost writes' bodies.
Their version IDs [are no longer reused](bug-short-rollback-reuses-version-ids.md). The original SSDs no longer help.

**Cause.** The drives then hold exactly what a crash leaves of uploads that were never committed.

| Option | Result |
|---|---|
| Keep the open extents after every cold start, as an override does | Built. It saves the bodies, and the test below then shows no loss. But every power loss leaves files and intents that only `cluster release-extents` frees, and three seeds of the simulation failed its check for leaks. The versions still vanish without a warning. |
| The same, released after some days | Not built. It needs a stored deadline, and the same check would have to excuse those files. |
| A mark on a hard disk before each acknowledgement | Not built. It alone would notice the rollback, and it puts a hard disk's sync into every write. |

**Expected failure:** `TestRepairKeepsTheBodiesOfAShortRollback`.
