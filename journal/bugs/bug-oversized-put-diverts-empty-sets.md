# Open: a PUT that fits into no set diverts the slots of empty sets

**Found by** a model reviewing 9476b71d, and reproduced in process.

**How it shows.** Three empty sets have three drives of 64 MiB each, and a third of the slots. One PUT of 160 MiB gets 503 instead of 507.
Two minutes later one set owns all 65,536 slots, and so takes all new writes. That happened in 30 of 30 runs; which set it is varies.

**Cause.** Since 9476b71d, `setHeadroom.isLow` in `clustermap/diversion.go` holds for a set that has refused a write, whatever room it has.
The refusal does not carry the body's size, so the leader cannot distinguish a full set from a body that fits nowhere.
The gateway sees that the key has changed its owner during the upload, and answers 503. Slots return automatically only during a rebalance.

**Not fixed.** The proposed fix, which was not tried, is to send the body's size with the refusal, and to divert only to sets that have room for it.
Reverting the commit would bring back [507 beside a pool with room](bug-insufficient-storage-beside-a-new-pool.md).

**Test.** `TestKnownIssueOversizedPutDivertsTheSlotsOfEmptySets`, an expected failure.
