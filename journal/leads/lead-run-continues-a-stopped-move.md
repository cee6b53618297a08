# Is it wrong that an empty pool's decommission reports 999 moved versions?

**Seen by** a model testing chains of moves. It had stopped a rebalance between two other pools first.

**Result.** Every run walks all sealed slots, which is how a later start continues a stopped move. Its report accounts for all of its sources, so the figures are true, and include every version of the pool.
The run fails, and the pool stays draining, if a version of another source is damaged beyond its parity. The runbook now says both. Nothing else was changed.
