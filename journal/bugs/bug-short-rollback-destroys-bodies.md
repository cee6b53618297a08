# A rollback of every voter by under 10 s destroys the newer bodies

**Found by** a model [reviewing commit marks](../override-gaps.md).

**How it shows.** After a crash, every SSD of a set goes back by less than the marks' lag, in which no extent was opened. The set starts without a warning, and repair cuts off the lost writes' bodies.
Their version IDs [are no longer reused](bug-short-rollback-reuses-version-ids.md). The original SSDs no longer help.

**Cause.** The drives then hold exactly what a crash leaves of uploads that were never committed.

| Option | Result |
|---|---|
| Keep the open extents after every cold start, as an override does | Built. It saves the bodies, and the test below then shows no loss. But every power loss leaves files and intents that only `cluster release-extents` frees, and three seeds of the simulation failed its check for leaks. The versions still vanish without a warning. |
| The same, released after some days | Not built. It needs a stored deadline, and the same check would have to excuse those files. |
| Recognize a copied catalog by its files' inode numbers | Not built. A snapshot of a device or a filesystem keeps them, and only such a copy is likely to be under 10 s old. |
| A mark on a hard disk before each acknowledgement | Not built. It alone would notice the rollback, and it puts a hard disk's sync into every write. |

With `catalog-dir`, the journals go back with the catalogs. A write whose body was still staged has then changed no hard disk, as a comparison of all files before and after a PUT of 50 kB showed.
The cluster is byte for byte one that crashed before the write, so only the last option can notice the loss.

**Expected failure:** `TestRepairKeepsTheBodiesOfAShortRollback`.

**Since then,** the bodies are [kept for seven days](../deferred-deletions.md), and that test passes. The loss itself is outside the fault model.
