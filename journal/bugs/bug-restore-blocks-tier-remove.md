# The restore of a deleted version blocked `tier remove`

**Found by** a model testing tiers on real processes.

**Symptom.** A version was restored for 365 days and then deleted, with its bucket. `tier remove` was refused although the remote bucket was empty.

**Cause.** The task that frees a restored copy names the tier, and stays queued until it is due. So does one whose expiry was changed, or whose version
has moved to another tier. `tier remove` counted every record that names the tier.

**Fix.** The count leaves these tasks out, since they never contact the tier. It is a query, so this needs no format version and covers stored tasks.

**Cost.** The count reads the set's restore tasks. A leftover task is removed when it is due, provided that any tier is configured then.

**Test.** `TestExpiryOfADeletedVersionsRestoreDoesNotUseItsTier` in `internal/lifecycle`.
