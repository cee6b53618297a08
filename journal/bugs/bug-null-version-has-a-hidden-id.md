# Another key's version ID deleted a null version

**Found by** a model comparing random S3 requests with a model of a bucket, on real processes.

**How it showed.** With three pools, 7 of 1,440 pairs of a key and another key's version ID returned the first key's null version. A DELETE with such a pair destroyed it.

**Cause.** An ID encodes an epoch and a set's position, so two sets can assign the same one. A null version has such a sequence too, and it selected that version although no listing shows it.

**Fix.** From format version 4, a client's ID selects no null version. Internal operations still address one by its sequence. IDs remain unique only within a key.

**Cost.** None.

**Test.** `TestNullVersionIsNotAddressedByItsSequence`.
