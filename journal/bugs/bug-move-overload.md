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

## On real processes

Nine nodes on six cores of a quiet machine, 2+1, in memory, rebalanced 310,000 of a million small versions. Each run first measured its capacity with 1,024 connections, 13,000 to 23,000 requests a second, and then sent a share of that for 35 s.
The builds alternated. Each cell has the median of the PUT p99 of 2 s windows during the move, and the thousands of versions moved a second. The later build also has the other changes up to d6466e6e.

| Load | 822da7b7 | With the fix |
|---|---|---|
| 60% | 54 ms at 12, 47 at 17, 52 at 18 | 56 at 17, 51 at 17, 51 at 16; `status` never named a backlog |
| 92% | 118 at 7, 119 at 9, **437 at 9** | 167 at 4, 112 at 7, 92 at 12 |
| 85%, and 40% more for 3 s | 135 at 7, 85 at 12, 110 at 10 | 137 at 7, 85 at 11, 104 at 8; without its waits 127 at 9, 97 at 12, 91 at 11 |

Every move finished within 3 s of the traffic's end, and no request failed. The bug showed in one run of three: p99 stayed at 280 to 520 ms for the last 14 s, while the move went on at 10,000 a second.
With the fix, the worst run ended at 270 to 400 ms too, but its host withheld CPU time, and the move had all but stopped. After a short burst, yielding gained nothing measurable.

Its own gain shows under clients that never pause. Their rate during a move was 94, 87 and 80% of that before and after it without the waits, and 102, 103 and 98% with them, in three alternations on a loaded machine.
Over a minute of such load, the move stood for 21 s, and then moved 20,000 to 30,000 versions every 7 s. The scripts are in commit 53f8a421.

**Cost.** Under clients that saturate the cluster for good, a move takes up to 6.7 times as long, and compaction twice. Each source's leader makes five more calls a second, and a worker asks for a permit every 200 ms instead of 500.
A request reads the clock two or three more times.

**Tests.** `TestWalkYieldsToAnOverloadAndStillFinishes`, `TestCompactionYieldsToAnOverload` and `TestRunCompletesInALastingOverloadWhichStatusNamesAsTheLimit` fail without the waits.
`TestYieldingIsBounded`, `TestClusterIsOverloadedOnlyIfEnoughGatewaysHaveABacklog` and those in `httpserver/backlog_test.go` cover the bound and the signal.
