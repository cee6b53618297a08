# Where the time goes on 80 machines and 1,000 nodes

## The question

One machine has no links, and its 18 processes share one SSD and one run queue. So it cannot say which resource limits the scored moves, which sets end last, or in which queue
the clients' p99 rises. The unread removals, the copies ahead and the measured admission have never run on separate machines, and `referenceUnitTime` is a guess for them.
80 servers and 12 clients, the scored shape, answer that: first `small`, and then `archive` on the same machines.

## Method

`scripts/scale/step.sh` with the [scored plans](../docs/internals/benchmarking.md#the-main-job-on-many-machines) and no faults. The tables are those of
[`poolbench report`](../docs/internals/benchmarking.md#where-the-time-goes), from the kernel's counters and the nodes' metrics every 3 s. A machine is finished when its sets are, and every machine of a pool is in
all its sets, so the finishing times count sets. The machines' network is a tunnel that runs on their own four cores. Their speed varies by up to a factor of 2, and their hosts withhold CPU time.

| Limit | How it is counted |
|---|---|
| `small`, rebalance: 590,000 a second | The new pool's 16 links take 115 MB/s each, less 5 of clients. A version brings 3.0 KB: its shards, and its record for every voter. |
| The same by CPU, at today's cost: 285,000 | The targets' 64 cores, less 12 withheld and 22 for clients, at the 106 µs that a version cost the targets' machines in a move without clients. |
| `small`, decommission: 890,000 | The old pool's 16 links send 2.06 KB for each version. By CPU, at today's 19 µs on each source's leader, it is about 600,000. |
| `archive`, rebalance: 943 MB/s | The new pool's disks write and read back 4/3 of each byte. Its links would allow 1,310. |
| `archive`, decommission: 1,740 MB/s | The old pool's links, at 115 MB/s less 6 of clients. Its disks would allow 2,516. |

The 115 MB/s are the middle of an earlier measurement, 100 to 130. Without clients, a source's leader sent 103.

## Before this round's changes: fec34cc5

One run each, with clean audits of 43.5 and 3.1 million versions. **Neither is valid.** The `archive` run was diagnostic: it had two minutes of traffic before its first move, and 35 s after each.

| | `small`: rebalance | decommission | `archive`: rebalance | decommission |
|---|---|---|---|---|
| Moved | 7.17 million | 8.00 million | 53 GB | 53 GB |
| Rate | 79,900 a second | 125,300 | 478 MB/s | 551 |
| **Seconds; the limit** | **90; 12** | **64; 9** | **111; 56** | **97; 30** |
| 50%, 90% and all of the work, seconds | 50, 82, 90 | 36, 52, 64 | 64, 100, 111 | 51, 81, 97 |
| The same of the source sets | 89, 89, 89 | 63, 64, 64 | 109, 111, 111 | one set |
| The same of the target sets | 89, 89, 89 | 55, 63, 64 | one set | 89, 97, 97 |
| Why the last were last | none was: all end together | the gate of a leader that lost 0.75 cores; 1.06 times the mean work | 1.46 times the mean bytes | 1.06 times the mean bytes |
| The limit that `status` named | the targets' logs, 93% of the time | the targets' logs, 95% | the target's incoming links 65%, sources' outgoing 30% | the source's outgoing links, 85% |
| The workers' time | import 91%, copy 6% | import 80%, copy 16% | copy 92% | copy 88% |
| PUT p50, ms: no move, during | 28.7, 33.8 | 28.7, 32.3 | 21.2, 22.5 | 21.2, 22.3 |
| PUT p99: no move, during, afterwards | 164, 160, 147 | 164, 176, 97 | 64, 82, 64 | 64, 109, 91 |
| GET p50 | 25.9, 29.4 | 25.9, 28.9 | 19.5, 20.2 | 19.5, 20.2 |
| GET p99 | 137, 130, 121 | 137, 139, 87 | 59, 69, 62 | 59, 94, 85 |
| Worst p99 ratio | 1.01 | 1.12 | 1.34 (listings) | 1.68 (PUT) |

Until 90% of the sets had finished, with the traffic's work. Each cell has the leaders, and then the other nodes.

| Percent | `small` rebalance: sources | targets | `small` decommission: sources | targets | `archive` rebalance: sources | targets | `archive` decommission: sources | targets |
|---|---|---|---|---|---|---|---|---|
| Computing, of the cores | 45, 36 | 49, 39 | 34, 34 | 48, 36 | 40, 23 | 43, 26 | 22, 18 | 42, 25 |
| The part of it in `poolstore` | 28, 20 | 30, 24 | 23, 22 | 29, 20 | 20, 11 | 20, 12 | 12, 9 | 21, 12 |
| Withheld by the host | 12, 18 | 5, 23 | 2, 24 | 10, 17 | 8, 13 | 1, 22 | 21, 8 | 4, 16 |
| Idle | 43, 46 | 46, 38 | 63, 43 | 42, 47 | 52, 64 | 56, 53 | 57, 74 | 54, 59 |
| Sending or receiving, of 115 MB/s | 14, 6 | 14, 14 | 15, 17 | 15, 11 | 18, 22 | 41, 42 | 35, 36 | 17, 26 |
| Disk: its busy time; for `archive`, reads and writes of the cap of 150 a second each | 21, 21 | 16, 25 | 4, 13 | 21, 21 | 13, 15 | 38, 38 | 23, 25 | 22, 24 |
| A link's gate holds work back, of the time | 13, 26 | 17, 20 | 49, 77 | 3, 16 | 51, 75 | 80, 85 | 79, 83 | 26, 71 |

**The machines mostly wait, and for the store's own gates.** No resource is half full, and there is almost no tail. With no clients, and so no gates, the same cluster then drained a second
pool of 10.8 million versions in 19 s: 572,000 a second, limited by the CPUs of the source's leaders.

### What the runs showed

- **The gates start slowly.** The `small` rebalance's tenths ran at 34, 52, 66, 69, 87, 90, 103, 106, 99 and 92 thousand a second. The decommission's ran at 15, 44, 69, 75, 176, 295, 243, 192, 99 and 45: its first 24 s were scans and bodies copied ahead.
- **One starved leader decides p99, not the move.** A host withheld two cores from one leader for 200 s. It had 53 to 86% of the slowest 1% of the leaders' waits, and its set's backoff kept it, while 39 other
  leaders were replaced. When that ended, PUT p99 fell from 176 to 97 ms. The `small` ratios are near 1 only because the reference had such leaders too, which makes the run inconclusive.

  | Cores withheld from a leader | under 0.3 | 0.6 to 0.9 | 1.2 to 1.5 | over 2.4 |
  |---|---|---|---|---|
  | Upper bound of its commits' p99, ms | 19 | 29 | 66 | 148 |
  | Median delay of its probes, ms | 2.8 | 4.3 | 7.4 | 14.4 |

  A node that loses 2.2 cores still loses 1.6 a minute later. In a replay of the recorded delays, moving a leadership to a voter with half the delay cut the commits' p99 from 46 ms to between 26 and 31.
- **The move's own cost** shows in the median: 3.5 to 5 ms in `small`, with `raft_commit` and `raft_proposal` each a seventh and a tenth longer.
- **A staged PUT waits for its slowest member.** In `archive`, the p99 of `member_append_body` rose from 43 to 64 and 70 ms at all gateways, while the rebalance left commits and drives as they were. TCP retransmitted
  40, 234 and 307 segments a second. Compaction took 57 MB/s of the same budgets in the moves, and 169 MB/s after the rebalance.
- **`referenceUnitTime` is about right.** Leaders on calm hosts applied a record in 2.0 to 2.7 µs, and starved ones in up to 5.2, against the assumed 3. The archive's small entries took 3.2 to 5.0.

### Our own mistakes

- We stopped the retired pool in the same step as the `small` traffic. That caused all its 142 errors, in the last second.
- Each server fetched its own CPU profile. On a capped disk, the reads that start `curl` stalled GETs for over a second, and raised the reference's range GET p99 from 59 to 1,065 ms. The `archive` latencies above
  leave out 20 s around each profile. Earlier runs' untraced "bursts of slow reads" may have had such a cause. The clients now fetch the profiles.

## Questions for 32 servers

One machine has no links and no starved hosts, so these need two pools of 16 machines, with variants that alternate by the clock within one decommission.

1. Do larger pieces, and avoiding starved members, keep the `archive` p99 at a higher rate?
2. Do a budget in place of the log's gate, and a quicker change of starved leaders, keep the `small` p99 at a higher rate?
3. Do 1,000 processes of this round's build form a cluster, and finish both moves through a power loss and a partition? 25 machines answer that at a twentieth of the full run's cost.

Neither alternation was audited. [link-pieces](link-pieces.md) and [small-move-latency](small-move-latency.md) have the decisions.

| `archive`, 5,000 requests a second on one set; 9 or 10 periods of 6 s each | Shard MB/s on the target | Staged write, p99 in ms | PUT p50, p99 |
|---|---|---|---|
| Nearly paused | 73 | 60 | 32.5, 150 |
| 62.5 MB/s, pieces of 96 KiB | 551 | 98 | 36.9, 201 |
| Pieces of 256 KiB | 544 | 127 | 33.8, 174 |
| Nearly paused, avoiding slow nodes | 69 | 40 | 31.5, 135 |
| 96 KiB, avoiding | 547 | 75 | 33.8, 195 |
| 512 KiB, avoiding | 531 | 72 | 33.8, 135 |
| The same at 94 MB/s | 614 | 70 | 34.8, 201 |

| `small`, 12,500 requests a second on four sets; 12 to 16 s each | Imports a second | Commit p99 in ms | PUT p50, p99 |
|---|---|---|---|
| No move | | 17 | 23.6, 89 |
| The log's gate as it is | 102,000 | 19 | 27.9, 90 |
| Twice its rate | 202,000 | 34 | 34.3, 111 |
| Four times; the links' budgets then bind | 198,000 | 28 | 34.8, 109 |

The rehearsal with 1,000 processes found a [storm of searches for relays](tunnels.md#a-storm-of-searches-on-1000-processes), and took a second run to check its fix.

## The question for the scored runs

With this round's changes, are the two scored runs on 80 machines valid, and at which rates? A starved client machine doubles its own requests' latency, and so alone set p99 in one run on 32 servers.
All 12 clients therefore load and audit, and only those whose hosts withheld least during the load send the traffic.

## After this round's changes

One run each, by the full rules, with clean audits of 42.0 and 4.3 million versions and no failed request. `archive` ran 7bbf3199 and cdd34b62 with five senders, and `small` then 7103dc2c with nine, on the same machines.
These are other machines than the first table's, and each build has many changes, so no difference is the gain of one. **`small` is valid, and `archive` is not.**

| | `small`: rebalance | decommission | `archive`: rebalance | decommission |
|---|---|---|---|---|
| Moved | 7.19 million | 7.80 million | 59 GB | 60 GB |
| Rate | 124,800 a second | 195,300 | 517 MB/s | 700 |
| **Seconds; the limit** | **58; 12** (25 by today's CPU cost) | **40; 9** (13) | **114; 62** | **86; 35** |
| 50%, 90% and all of the work, seconds | 30, 53, 58 | 26, 37, 40 | 67, 105, 114 | 46, 75, 86 |
| The same of the source sets | 57, 57, 57 | 40, 40, 40 | 109, 114, 114 | one set |
| The same of the target sets | 57, 57, 57 | 40, 40, 40 | one set | 79, 85, 85 |
| Why the last were last | none was | none was | 1.55 times the mean bytes, and two restarts of its walk | 1.14 times the mean bytes |
| The limit that `status` named | the targets' logs, 89% of the time | the targets' logs 68%, the source's links 33% | the target's incoming links, 82% | the source's outgoing links 70%, a target's incoming 16% |
| The workers' time | import 93%, copy 5% | import 76%, remove 12%, copy 11% | copy 86% | copy 89% |
| PUT p50, ms: no move, during | 25.3, 24.6 | 25.3, 26.6 | 20.5, 23.6 | 20.5, 23.0 |
| PUT p99: no move, during, afterwards | 120, 101, 68 | 120, 93, 122 | 57, 82, 56 | 57, 91, 59 |
| The same without three starved clients | 69, 73, 59 | 69, 75, 65 | | |
| GET p50 | 22.3, 21.5 | 22.3, 22.8 | 17.9, 21.5 | 17.9, 21.5 |
| GET p99 | 116, 94, 61 | 116, 85, 116 | 53, 80, 55 | 53, 99, 58 |
| Worst p99 ratio | 0.85 | 0.78 | 1.50 | 1.87 |
| The same without those clients | 1.39 (listings); others 1.09 | 1.11 | | |

| Percent: leaders, others | `small` rebalance: sources | targets | `small` decommission: sources | targets | `archive` rebalance: sources | targets | `archive` decommission: sources | targets |
|---|---|---|---|---|---|---|---|---|
| Computing, of the cores | 49, 34 | 53, 41 | 43, 33 | 51, 39 | 44, 23 | 43, 28 | 23, 20 | 45, 25 |
| The part of it in `poolstore` | 28, 19 | 33, 26 | 29, 20 | 30, 24 | 23, 11 | 21, 13 | 12, 10 | 23, 12 |
| Withheld by the host | 2, 17 | 3, 21 | 1, 13 | 2, 17 | 8, 17 | 4, 17 | 3, 10 | 7, 16 |
| Idle | 50, 48 | 44, 38 | 56, 53 | 47, 44 | 48, 61 | 54, 54 | 74, 70 | 49, 59 |
| Sending or receiving, of 115 MB/s | 18, 7 | 20, 19 | 33, 23 | 17, 15 | 36, 25 | 51, 52 | 46, 47 | 28, 30 |
| Disk, as above | 18, 20 | 17, 25 | 5, 10 | 18, 22 | 15, 16 | 43, 43 | 30, 29 | 25, 25 |
| A link's gate holds work back, of the time | 28, 27 | 35, 41 | 84, 80 | 19, 37 | 86, 83 | 92, 95 | 89, 98 | 77, 88 |

- **The `small` verdict owes much to noise.** Hosts withheld half of the CPU time that two client machines needed in the reference, and a third machine's later. The reference passes the test against the two quiet
  minutes together, but its PUT p99 is 1.8 times that of the first. We chose the six other clients after seeing the run.
- Leaders now [leave starved hosts](cpu-steal.md). With no move, their commits' p99 was 18 ms in `small`, from 51.
- The `archive` reference was steady for the first time, so its ratios are the move's. The rebalance copied 622 MB/s and kept 517. [link-pieces](link-pieces.md#on-80-machines) has the causes.
- TCP's 123,000 retransmitted segments were loss probes, nearly all of them needless. Only 29 timeouts expired.

## The question for 1,000 nodes

The `small` run was valid. Does the main job also finish on 1,000 nodes, through a power loss and a partition, with a clean audit, and at which rate and latency? No run of that size has ever been audited.
The machine time that is left allows 200 servers, 24 clients and 100 million versions, a third of the scored number.

## 1,000 nodes: c24121f2

One run, **not valid**. The load was ended after 207 s at 99.3 million versions, and `snapshot` was left out. A machine with a leader of the new pool lost its power at second 27 of the rebalance, and one with a leader of
the draining pool was cut off at second 17 of the decommission, each for 10 s. Those leaders are the ones that `status` named when the traffic began. The audit of 111.3 million versions was clean.
Each machine runs one node of every pool, so a role's figures include four other nodes.

| | Rebalance | Decommission |
|---|---|---|
| Moved; rate | 21.1 million; 384,400 a second | 21.7 million; 499,600 |
| **Seconds; the limit** | **55; 3** (8 by today's CPU cost) | **44; 3** (8) |
| How it is counted | 200 links at 110 MB/s and 2.9 KB for each version; 467 idle cores at 170 µs | the rebalance's costs |
| 50%, 90% and all of the work, seconds | 29, 49, 55 | 17, 26, 43 |
| The same of the source sets | 52, 53, 53 | 30, 37, 37 |
| The same of the target sets | 52, 53, 53 | 27, 33, 37 |
| Why the last were last | none was | the partition restarted the last source's walk; the control group then took 6 s to leave the pool and end the run |
| The limit that `status` named | the targets' logs, 93% of the time | the targets' logs, always |
| The workers' time | import 97% | remove 50%, import 47% |
| Leaders' machines, percent: computing, withheld, idle | 55 to 62, 2, 36 to 43 | 60 to 63, 2 to 3, 35 to 37 |
| Other machines | 44 to 45, 5, 50 to 51 | 47, 4, 49 to 50 |
| Links, of 115 MB/s; disks busy | 5 to 8; 45 to 52 | 8 to 12; 41 to 49 |
| PUT p50; p99, ms: no move, during | 15.2, 17.9; 42, 92 | 15.2, 18.2; 42, 70 |
| Listing p50; p99 | 38, 61; 115, 217 | 38, 55; 115, 260 |
| Worst p99 ratio | 2.31 | 2.27 for 437 listings; others 1.68 |

### Hard cases

- **The start of a move raises p99 more than its rate does.** Without one starved client, PUT p99 was 105 to 176 ms in the rebalance's first 8 s, and 36 to 63 in nearly all of its last 18, at over 400,000 versions a second. Meanwhile a node's connections rose from 220 to 313.
  We infer that the handshakes are the cause: every gateway meets 25 new leaders at once, and 100 walks start. Gateways now [dial them ahead](cold-clusters.md).
- **A cold cluster stalls.** When the traffic first reached all 1,000 nodes, each had about 620 connections, against 220 once the idle ones had closed. PUT p99 was 2.6 to 6.4 s for about 10 s. One gateway with failing dials answered two requests
  with 503 after 13 s (`replica is not the leader`). [cold-clusters](cold-clusters.md) has the causes and their fixes.
- **The rate no longer falls near the end of a rebalance.** Its last three tenths ran at 463, 529 and 397 thousand a second. A target imported only 15,000 a second, half of the 31,000 on 80 machines; we did not trace why.
- The decommission ran at 876,000 to 1,366,000 a second from its third tenth to its sixth. Its first 9 s and last 17 s moved a sixth of its work.

## Emulated hard disks under 300 requests a second: 41adc79b

One run on one machine, with a clean audit, **not valid**. [loaded-hard-disks](loaded-hard-disks.md) has the traces. No later build has run on many machines, because the project's machine time was spent.

| | Rebalance | Decommission |
|---|---|---|
| **Seconds; the limit** by the disk time that clients leave | **132; 104** | **94; 57** |
| Disks busy: sources, targets | 31%, 93% | 65%, 76% |
| The 32 cores that 48 nodes share | 52 to 56% | 76 to 82% |
| What stands in the way | the target's disks are full | no full resource; the start, the end, and unequal targets in a short move |
| Cold GET p99 ratio | 1.38 | 3.4, with the clients waiting for the shared cores |

## What stands in the way

| Move | Times the limit | Obstacle | The measurement that shows it |
|---|---|---|---|
| `small`, 80 machines | 4.5 to 4.7 | The log's gate, which is set for p99. Each of ten voters applies every record beside the clients' entries. | Half of the cores are idle. Without clients the same shape decommissions 572,000 a second. Twice the gate's rate raised the commits' p99 from 19 to 34 ms. |
| `archive`, 80 machines | 1.8 and 2.5 | Latency, not the rate. A byte crosses the links 2.3 times, and each crossing takes CPU time on hosts that have none to spare. | Markers slow down as much as PUTs, and the withheld time rises from 35 to 52 cores. Links and disks are half used. |
| 1,000 nodes | 15 to 19 | The same gate, and the seconds in which a run starts and ends. | The tenths above. |

The `archive` run has not been repeated with a lower `link-speed`, because the machine time went to the 1,000 nodes. The probes' delay suggests that a valid one needs 400 to 500 Mbit/s, or about 300 and 400 MB/s.

| Core-hours | Runs |
|---|---|
| 176 | the first two on 80 machines |
| 52 | the two alternations on 32 servers |
| 23 | the two rehearsals with 1,000 processes on 25 machines, before any valid run on 80 |
| 189 | the two scored runs |
| 258 | 1,000 nodes |
