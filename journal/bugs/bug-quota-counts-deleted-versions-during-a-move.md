# Open: a quota counts deleted versions until a move reaches them

**Found by** reading while quotas were written, and then by a model's test on real processes.

**How it shows.** During a move, clients deleted and wrote in a bucket at its quota of 30 MiB. It ended with 10.4 MB listed and 31.2 MB counted, and every PUT got `QuotaExceeded`.
Nothing is lost. The room returns as the move reaches the deleted versions, and a higher quota helps at once.

**Cause.** A delete of a version that has not moved is a tombstone at the new owner. The sealed source counts the version until it removes it, and the quota is compared with the sum of all sets.

**Not fixed.** The owner would have to subtract the version's size from its tombstone until the source has removed the record. That needs the size in each tombstone, which changes the record format,
and a counter that survives a second handoff of the tombstone.

**Test.** `TestKnownIssueQuotaCountsDeletedVersionsUntilAMoveReachesThem`, an expected failure.

**Two more designs, rejected by reading.**

| Design | Why not |
|---|---|
| The owner keeps the size in its index of tombstones, and subtracts it | A source removes a deleted record against a read-only receipt, so the owner never learns when to stop. The bucket would count too little for the rest of the run. It needs one more log entry at the target for each batch with a deleted version. |
| The reclaimer also works in the slots of a run | It rescans a whole range, at 20,000 records a second, whenever the range has a new tombstone. Its removals would also void the walk's spans. |
