# A clock that had been ahead hid the losses of a restore

**Found by** a model reading the archive.

**How it showed.** `set restore` names the interval whose requests may be lost. Its start was in the future, or too late, so an operator would repeat too few of them.

**Cause.** The recovery point was the highest time of all blocks since the checkpoint, whichever leader had written them.

**Fix.** It is the time of the newest block that is not from after the present. Without any, it is the Unix epoch. An earlier point only widens the interval.

**Limit.** If the last leader's clock was ahead by less than the time until the restore, the point is late by that much. The interval of an override starts at its last write, by that leader's clock.

**Test.** `TestRecoveryPointIgnoresAClockThatWasAhead`.
