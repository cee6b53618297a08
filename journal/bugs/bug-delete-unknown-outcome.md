# In a move, a delete by ID could take effect and get 503 without any fault

**Found by:** a model reading the journal and the list of caveats.

**How it showed:** With the owner's read of the source delayed by 200 ms and the walk removing the record meanwhile, the delete of a marker
returned an unknown outcome.

**Cause:** To save a round trip, the owner committed the tombstone while it read the source ([unread-deletes.md](../unread-deletes.md)). The
walk could then remove the only record that says whether the version was a marker.

**Fix:** The gateway no longer uses that optimization: it sends the ordinary delete, which reads the source first. A delete that fails
because its source is down now has no effect, and a deleted tiered version's remote object no longer waits for the walk. Replicas still
apply and serve `OpDeleteByID`, for old logs and for gateways of the previous release; the tests of that path send its requests themselves.

**Cost:** One round trip more for a version that is still on a source: 1.6 to 2.5 ms at the median on 35 machines, by the measurements in
that entry.

**Test:** `TestDeleteByIDSucceedsWhenTheWalkOvertakesItsSourceRead` and `TestUnreachableSourceIsAnErrorOnlyWhereItMatters` in
`internal/catalog/catalogserver`.
The second used to require the unknown outcome, and now requires that the failed delete has no effect.
