# An accepted decommission overfilled its target

**Found by** models testing moves, the control group and scale, on real processes.

**How it showed.** The run stalled, and every PUT got 507. With `--to`, versions ended on a pool that was not named.

| Cause | Fix |
|---|---|
| The check counted only the drained pool's bytes, before the plan. Its diverted slots also bring what their temporary owner has stored. | `checkRoom` sums the flows of the finished plan. |
| A set with an evicted or failed member had the room of all k data shards, but writes k-1. | Such a member counts like a full one. |
| Every record was assumed to take 200 bytes with its reserve. | From format version 6, each source reports its live tables, and a record needs twice its share of them. |
| Each set had the whole of a shared `catalog-dir`. | It is divided among the sets that have a voter there. |

Rebalances use the same room. The check is of the sum of the receivers, because a set that fills diverts its slots. It also refuses a slot that fits no set.

**Cost.** The estimate includes what is not a version, such as stored retries, so a move that barely fits can be refused. Nodes that share one SSD are not detected,
and a catalog on a data drive is checked separately from the bodies. A set with a failed drive shows less available space, and diverts its writes earlier.

**Review.** Another model read the change. It asked whether a restarting node counts as failed: it opens its drives before it first reports.
It also noted that a small set's fixed bytes inflate its cost for each version. The total is still at most twice that set's catalog.

**Tests.** `TestDecommissionIsAcceptedExactlyIfItsTargetsHaveRoom`, with 40 seeds, and `TestDecommissionIsRefusedIfOneSlotFitsNoSet`.

A model that tested the fix found that it refused a plan that fits: the largest slot was compared with the room for average records, although a large version has only one.
It is now compared with the room on the drives. `TestLargeVersionNeedsNoMoreCatalogSpaceThanASmallOne` failed first.
