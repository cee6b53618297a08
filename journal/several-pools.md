# One run for several pools, into named pools

Draining the first of two old pools sent a share of its data to the second, from where it moved again. And replacing a pool took a rebalance and then a decommission.

Nothing in the walk knows pools: a set moves its sealed slots to their owners. So the change is in the planner, which marks every named pool as draining before it plans, and leaves out the sets that `--to` does not name.

| Question | Taken | Why not otherwise |
|---|---|---|
| Do the pools retire one by one? | Together, when the run completes. | A run has one account, and a pool that is called safe to power off needs a balanced one. |
| Does `stop` take one pool out? | It stops all. | The others would need a new plan and a new run anyway. |
| Is `--to` stored? | No, it only plans. A full target still diverts its new writes to any active pool. | Refusing writes while another pool has room is worse. |
| A retry with other targets | Refused, unless the decommission is stopped first. | The slots have their owners, so the flag would be ignored silently. |

The dry run of a rebalance plans, for each pool that would give data, its decommission into the pools that would receive it. It shows those that fit, are estimated to be quicker,
and move at most 95% of the bytes of the rebalance and a later decommission. With two full pools and a new one, all of one size, that is 1/2 of the data in place of 2/3, which a test checks. The times come from the same model as the other estimates, and were not measured.
