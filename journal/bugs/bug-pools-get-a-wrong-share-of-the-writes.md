# Pools got a wrong share of the new writes

**Found by** models testing clients and moves, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| One version was over half of the data. After a rebalance, one of two equal pools took 93% of the new writes. | Each pass of the planner offset the heavy slot with half of the remaining light ones. | A set gives up no light slot once it is down to half of the slots that its share stands for. That also holds for later rebalances. |
| A decommission failed, and its retry named a second pool. After a stop, the first had 8,192 slots instead of 21,760. | The second pool's former assignments included those that it had from the first. | They are left out. |

**Cost.** Beside a slot that exceeds a set's share, a rebalance ends less even in bytes.

**Tests.** `TestRebalancesLeaveEachSetAShareOfTheWritesBesideAHeavySlot` and `TestStopAfterARetryWithAFurtherPoolRestoresEveryShare`.
