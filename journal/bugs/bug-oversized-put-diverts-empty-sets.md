# A PUT that fitted into no set diverted the slots of empty sets

**Found by** a model reviewing 9476b71d, and reproduced in process.

**How it shows.** Three empty sets have three drives of 64 MiB each, and a third of the slots. One PUT of 160 MiB gets 503 instead of 507.
Two minutes later one set owns all 65,536 slots, and so takes all new writes. That happened in 30 of 30 runs; which set it is varies.

**Cause.** Since 9476b71d, `setHeadroom.isLow` in `clustermap/diversion.go` holds for a set that has refused a write, whatever room it has.
The refusal does not carry the body's size, so the leader cannot distinguish a full set from a body that fits nowhere.
The gateway sees that the key has changed its owner during the upload, and answers 503. Slots return automatically only during a rebalance.

**Fix.** From format version 5 the refusal of a streamed body carries its size. A set that is not low by its measurements diverts only to sets with room for that body.
If there is none, the refusal is not remembered either, so the set can still take the slots of a full one.
Reverting the commit would have brought back [507 beside a pool with room](bug-insufficient-storage-beside-a-new-pool.md).

**Tests.** `internal/control/oversized_put_test.go`. The first was an expected failure.
