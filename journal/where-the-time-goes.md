# Where the time goes on 80 machines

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

Neither alternation was audited. [budgets](budgets.md) and [log-admission](log-admission.md) have the decisions.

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

## The question for 1,000 nodes

The `small` run was valid. Does the main job also finish on 1,000 nodes, through a power loss and a partition, with a clean audit, and at which rate and latency? No run of that size has ever been audited.
The machine time that is left allows 200 servers, 24 clients and 100 million versions, a third of the scored number.
