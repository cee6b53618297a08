# Listings and events lost their order after a failback

**Found by** a model, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A version's ID as `version-id-marker` listed none of the older versions. | A scan had stored the version again, and the listing took the sequence in its ID. `accept-loss` did the same. | In a bucket that has been a replica, the ID is looked up first. | `TestVersionIDMarkerFindsAVersionThatAScanHasStoredAgain`; none for `accept-loss` |
| A key's later change had the lower `sequencer`, after a promotion or in a bucket that was created again. | It was a position in one site's log, and a new bucket's keys can be in other sets. | It starts with the bucket's era: its creation time, or that of its last promotion. | `TestSequencerRisesAcrossPromotionsAndBuckets` |

A prefix of the generation and the bucket's ID fails once a promoted bucket is created again, because the generation restarts, and the IDs of two sites are unrelated.

**Cost.** One more read for such a listing. An event has 8 more bytes. A forced promotion and a new bucket rely on the clock.

The ID of a version that was stored again and then deleted selected its first position, and the listing omitted the older versions. Its last position would need a record of each such ID, which a second scan would outdate.
So it now gets 400, as [other IDs without a position](bug-deleted-version-marker.md) do, if the next higher version of its key came from the other site or a scan. That costs one page, and also refuses some IDs whose position was right.
A `NextVersionIdMarker` had the same form, so from format version 6 it starts with `at-` in such a bucket. `TestIDOfAReorderedAndDeletedVersionSkipsNoOlderOneAsAMarker` tests both.
