# Intact drives that showed as recovering

With two nodes of a 4+2 set killed under load, 2 of 150 polls of `drive list` showed one or all four survivors as `recovering`. A test that polls every 20 ms of simulated time
(`TestIntactDrivesStayUpWhileParityManyNodesAreDown`), and a log of the repair queue at each such answer, gave these causes:

| Cause | Fix |
|---|---|
| After 30 s a dead node's vote moves, and the successor's replica catches up. | The node reports that the vote is new, and the drive stays `up`. |
| A new leader of the set has not checked any drive yet. | The control leader keeps the previous leader's answer for a minute, unless the node has restarted. Without one, the state is `unknown`. |
| The inventory found a closed extent whose tail was still in the journals, and blamed every shard that the tail covers. | It blames only drives that have restarted since the extent was opened, until the first repair has failed. |

`node check`, `node evict` and the replacements used the state `up` as their proof. They now also need the drive to be confirmed, so the first two fixes change only what is shown.

Wrong guess: that a repair which gives up early marks every member. It does, but no run showed it, and it needs more than m members to fail a request.
