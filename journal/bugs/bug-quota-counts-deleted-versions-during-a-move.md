# A quota counted deleted versions until a move reached them

**Found by** reading while quotas were written, and then by a model's test on real processes.

**How it showed.** During a move, clients deleted and wrote in a bucket at its quota of 30 MiB. It ended with 10.4 MB listed and 31.2 MB counted, and every PUT got `QuotaExceeded`.

**Cause.** A delete of a version that has not moved is a tombstone at the new owner. The sealed source counts the version until it removes it, and the quota is compared with the sum of all sets.

**Fix.** From format version 6, a node that finds no room asks each owner for its deleted bytes. The owner scans the bucket for tombstones, and its sources measure the records that they still have.
That follows the reading of the counters, and a source gains no record, so nothing is subtracted twice. Nothing is stored.
A removal between the two steps leaves the reading too high, which failed the test in 2 of 5 runs. So a refusal needed a second reading that was no lower, until [a range](bug-quota-counts-a-moving-version-twice.md) replaced that.

**Rejected.** A size in each tombstone, or in their index: a source removes a deleted record against a read-only receipt, so the owner would never learn when to stop subtracting it.

**Cost.** At its quota during a move, a bucket's writes wait for up to 0.3 s more in each reading, and its owners' leaders scan for up to half of the time.
A scan that ends early subtracts too little, and the rest counts until the [source removes it](bug-source-keeps-deleted-versions.md). `bucket usage` subtracts nothing.

**Review.** Another model read the change. It noted that a source whose counters were never read can still be subtracted. The sum is now at least zero; such a source counts as empty anyway.

**Test.** `TestDeleteOfAnUnmovedVersionMakesRoomAtOnce`.
