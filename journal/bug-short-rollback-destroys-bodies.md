# A rollback of every voter by under 10 s destroys the newer bodies

**Found by** a model [reviewing commit marks](override-gaps.md). **Open.**

**How it shows.** After a crash, every SSD of a set goes back by less than the marks' lag, in which no extent was opened. The set starts without a warning, repair cuts off the lost writes' bodies, and
later writes can get their version IDs. The original SSDs no longer help.

**Cause.** The drives then hold exactly what a crash leaves of uploads that were never committed.

**Expected failure:** `TestRepairKeepsTheBodiesOfAShortRollback`.
