# A setting was reported before every set had applied it

**Found by** a model checking clients' histories under partitions.

**Symptom.** With one pool cut off from the control group, PutBucketVersioning got 503 and `key revoke` exited with 3. GetBucketVersioning then said `Enabled`, and
`operation status` said `applied`. Later requests in that pool still destroyed the previous version, stored versions without the default retention, and served the key.

**Cause.** Only the changing request waited for the sets. Every read showed the control group's log.

**Fix.** A bucket update, a revocation or a change of an existing tier is logged with a mark on its operation, which operators see as `pending`. The leader removes the mark once every set has it,
and only then replies. The reads of a bucket's versioning, Object Lock and lifecycle rules, `key list`, `tier list` and a repeated `key revoke` first
take their answer, and then wait up to 2 s for the pending changes of their subject. The state is in the log, so a new leader knows it, and no format changes.
Comparing revisions instead would have refused the reads of every bucket after any unrelated change while a set is down.

**Cost.** One more entry in the control log for each such change, and one call to the leader for each such read. Those reads fail while a change of their subject waits for a set.
Without a control leader, `key list` and `tier list` answer from the node's copy, as before. A leader of the previous release tracks nothing. The mark is a message and not the state `pending`,
which such a leader kept for good in the first fix, as a model testing it showed.

**Tests.** `TestChangeIsReportedOnlyOnceEverySetHasAppliedIt` and `TestUnconfirmedChangeIsLoggedAsApplied` in `internal/control`.
