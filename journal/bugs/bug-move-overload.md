# A move kept an almost full cluster overloaded

**Found by** a model that studied latency during moves. At 92% of capacity, a rebalance raised PUT p99 from 62 to 748 ms in 14 s, and kept moving 25,000 versions a second.

**Cause.** Every gate has a floor, and a log's gate lowers its rate only in proportion to the delay of its commits. A client with a limit of connections keeps its backlog to itself, so that delay stops
growing when all its connections are busy. The move then took a few percent more than the clients left, for as long as it ran.

## Which signal shows a backlog

Nine nodes on five cores, 2+1, in memory, with no move running. The client had 1,024 connections and two other cores. Each row is a typical second of one run, summed over the nodes.

| Requests a second | Idle CPU | Threads waiting for a core | Go's mean run-queue delay | Latency in the gateways | Requests that follow another at once | Connections idle for 50 ms | Client's p50 |
|---|---|---|---|---|---|---|---|
| 6,000 | 8% | 16 | 0.10 ms | 13 ms | 70% | 63% | 14 ms |
| 12,000 | 6% | 19 | 0.30 | 38 | 81% | 44% | 32 |
| 18,000, above capacity | 5% | 20 | 0.47 | 49 | 97% | **0%** | 250 |
| 32 connections without pause | 9% | 15 | 0.05 | 6 | 93% | 0% | 7 |

| Option | Verdict |
|---|---|
| Idle CPU time, or CPU pressure | Rejected. Batches shrink until the cores are full, so a third of capacity looks like all of it. A host's steal would count too. |
| The scheduler's or the gateways' latency | Rejected. Both rise smoothly through the point of overload, and healthy virtual machines have 25 ms. They need a reference, which [failed before](../throttle.md). |
| The gap between a connection's requests | Rejected. A client's pool reuses its newest connection, so the gap is short at any load. |
| **No spare connection, and enough requests to fill the nodes** | Chosen. It is sharp, needs no reference, and does not depend on which resource is full. The second condition excludes the last row. |
| **Requests that transfer nothing for 200 ms** | Chosen too, for proxies and clients with idle connections, and for disks that a few large requests fill. |
| Each node stops its own part of the move | Rejected on paper. A stripe needs every member, so one abused gateway would hold its sets, and so the run. |
| Lower floors in the gates | Rejected on paper. A request that waits in a gate holds locks and has timeouts. The walk's steps can already wait for a pause. |

**Fix.** [Background work](../../docs/internals/background-work.md#overload) describes it. The throttle's coordinator sums the gateways' reports, and the walks wait where they wait for a pause.

Another model read the change. It found that requests which are slow by nature counted as stalled, so that `aws s3 sync` between two buckets would have slowed a move on an idle cluster. Only plain requests for objects now count.
It also found that a rewrite could start on slots that were sealed while it yielded, which is now checked again.

A tester then found that 40 HEADs a second for a set without a quorum stopped the flows to the working targets: 219 versions moved in 60 s, not 1,195. A request now stops counting when it moves to a stalled set's budget, and 1,182 moved
(`TestRequestThatWaitsForAStalledSetIsNoBacklog`).

**Cost.** Under clients that saturate the cluster for good, a move takes up to 6.7 times as long, and compaction twice. Each source's leader makes five more calls a second, and a worker asks for a permit every 200 ms instead of 500.
A request reads the clock two or three more times.

**Tests.** `TestWalkYieldsToAnOverloadAndStillFinishes`, `TestCompactionYieldsToAnOverload` and `TestRunCompletesInALastingOverloadWhichStatusNamesAsTheLimit` fail without the waits.
`TestYieldingIsBounded`, `TestClusterIsOverloadedOnlyIfEnoughGatewaysHaveABacklog` and those in `httpserver/backlog_test.go` cover the bound and the signal.
