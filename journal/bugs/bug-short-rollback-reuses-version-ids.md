# A rollback that nothing noticed gave a lost version's ID to other data

**Found by** a model [reviewing commit marks](bug-short-rollback-destroys-bodies.md); reproduced in process.

**How it showed.** Every voter of a set went back by less than the marks' lag. The next versions of a key got the IDs of its lost ones.

**Cause.** An ID is the number of commands applied. Only an override or a detected rollback skipped some.

**Fix.** From format version 4, the first leader after any cold start skips 2^21 positions and a random number below 2^26, and takes no key write before. The gateways repeat such a write.

A replica that first leads long after its cold start must not skip again: a skip expires the requests in flight, so an ordinary failover would fail them.
It therefore skips only if it has applied neither a skip nor a key write since.

**Cost.** One entry for each cold start. A write whose reply was lost when all voters stopped gets 503, where its gateway could learn the outcome if they returned within seconds.

**Tests.** `TestUndetectedRollbackAssignsNoVersionIDTwice`, `TestChangeOfLeaderAfterAColdStartSkipsNoPositions`.
