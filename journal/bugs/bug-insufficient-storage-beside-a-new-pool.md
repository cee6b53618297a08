# Open: PUTs got 507 although a new pool had room

**Found by** a full test run, once in seven runs of `TestFullPoolIsRebalancedAndRetired/catalogs_refuse_writes`. That build also had [loopback-budget.patch](../loopback-budget.patch); two further runs with it passed.
Without the patch, 2 of 12 concurrent runs failed in the same way, at a load of about 160.

**How it showed.** The old pool's catalogs were full, and a pool had been added. During the moves that followed, 23 of 5,307 requests failed. The two that the test printed were PUTs with `InsufficientStorage`, half a second apart.
Both moves completed. The test ended before its audit.

**Cause.** Unknown. Two to ten seconds later, two of the old set's nodes logged that their filesystem had no space for a checkpoint. So a checkpoint's snapshot may take a set back to full just after it has counted as having room,
before its writes are diverted. In one repetition, the first 507 came just before the new set's first checkpoint, so the moment after `pool add` is a second suspect. Both are guesses, and nothing was tried.

**Test.** There is no deterministic one yet, and so no row among the known issues.
