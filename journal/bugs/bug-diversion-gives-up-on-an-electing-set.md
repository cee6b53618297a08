# A full set refused writes while the set with room was briefly unavailable

**Found by** `TestFullPoolIsRebalancedAndRetired/catalogs_refuse_writes`, once, at a load average of 180.

**How it showed.** Within a second of `pool add`, 27 writes got 507 over 1.3 s. The diversion followed 2 s after the new set had elected its leader.

**Cause.** Probably this one, which a test reproduces; the log of that run does not show what the control leader had observed. While a set did not answer, the leader tried the diversion three times, 100 ms apart, and then let the gateway refuse the write.

**Fix.** It keeps trying for 3 s.

**Cost.** If a set is unavailable and no other has room, a refusal takes 3 s, or 6 s for a body that asks twice.

**Test.** `TestFullSetDivertsAWriteToASetThatIsBrieflyUnavailable`. Its election takes a random time: it failed in one of two runs without the fix, and in none of 20 with it.
