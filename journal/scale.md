# The main job on 80 and 1,000 nodes

Results are in [performance-0.1.0](performance-0.1.0.md). Every figure below is from one run. The VMs' network is a user-space tunnel. A
two-core VM saturates at about 14,000 packets a second, in and out together, so packets were the limit almost everywhere.

## Small runs first

| Run | Result |
|---|---|
| 200 processes on one machine, 300,000 versions, 1,000 requests/s | Clean audit, no errors, start acknowledged in 0.6 s. |
| 1,000 processes on 25 two-core machines, 200,000 versions | Clean audit. But it loaded 2,000 versions/s with some 503s, and starts took 32 s and 10 s. |
| 1/25 of the large run: 40 nodes on 8 two-core machines, 643,000 versions, 2,000 requests/s | Clean audit. Load 14,000/s; moves 6,700 and 7,300/s; idle and unthrottled 66,000/s. |

I blamed the second run's slowness on 40 processes sharing two cores. Its 17,000 connections per machine should have
pointed to bottleneck 4, which I then met on the full cluster instead.

The 1/25 run moved 416 versions/s per core in its rebalance, and the large run 269 (65%). The comparison is weak: the
builds and machines differ, and the throttle set both rates.

## Bottlenecks

**1. Every pool led from the same machine.** The layout balanced leaders within a pool only. With one node of each pool
per machine, the first machine led all four sets at 4% idle, while the others were 40 to 68% idle. Counting roles across
pools raised the load rate from 8,400/s to 14,300/s.

**2. One leader per pool cannot receive 12,500 requests a second on two cores.** Each of 48 gateways sends it about 260
a second, too few to share packets. The leaders were saturated and most other machines 70% idle.

| 80 nodes, 50,000 requests/s offered | Load rate | Served | PUT p50 / p99, ms |
|---|---|---|---|
| 1 set per pool | 26,000/s | 27,000/s | backlog |
| The same through 12 gateways | | 42,000/s | backlog |
| 4 sets per pool | 56,000/s | 49,000/s | 133 / 860 |
| The same on a later build, with clients that reuse their newest connection | 70,000/s | 50,000/s | 112 / 324 |
| The same, with longer pacing | 67,000/s | 50,000/s | 125 / 467 |
| 8 sets per pool, with longer pacing | 69,000/s | 50,000/s | 114 / 319 |

Longer pacing was 15 ms between log entries, 30 ms before pipelining one, and 8 ms between read barriers and between
journal batches. I expected it to free the leaders. It gained nothing: under saturation the rounds are already long, and
most packets carry single requests. It was not kept. The first run used 4 sets per pool. Relaying requests through a set's
other members was not built: by my count the leader would still handle about 19,000 packets a second.

**3. A closed-loop client piles up on the slowest leader.** With 74,000 connections, the first load of the 80 nodes
fell from 88,000/s to about 65,000/s. After three minutes a leader reached its 128 MiB admission limit, clients retried its
SlowDown every 100 ms, and requests timed out after 30 s. The load stopped at 14.8 million versions with 440,000 failed
requests, and finished without errors on 31,000 connections. The audit covered all those unknown outcomes. Admission
bounded only bytes, and 128 MiB of small requests is over ten seconds of work there (see 8). One VM also died before the second
half. Its replacement joined with empty drives and needed no command.

**4. Leader probes multiplied slow calls.** A gateway probed a leader after 100 ms without a reply, and all voters 30 ms
later. With 800 gateways and 100 sets, a route carries one call at a time, so every slow call caused probes and new
connections. The cluster loaded about 105,000 versions/s, and a machine handled 22,000 packets a second. A route now waits
700 ms, just under an election. In the same step I sent the clients to 96 nodes on machines without a leader, so that
requests share packets. Together these gave about 1,000,000/s at first and 657,000/s overall. I did not measure them
separately, and the probes were inferred from the code, not counted. Failover after a paused leader still takes 1.07 s.

**5. Gateways did not find a slow new leader** (80 nodes, after the power loss): they ended their search 30 ms after a
majority had answered. It caused about 2,600 503s in 20 s. Fixed in `0062a39`.

**6. Slow listings ran out of retries** while sources were being dropped: two 503s on 80 nodes. Fixed in `f18b582`.

Neither fix was in the 1,000-node run or in the first 80-node run (`17fad79`: PUT p99 557 ms with no move, 4,091 errors).

**7. Reads that hung for 30 s** in the first 80-node run. The guess was hot keys that restart their source reads. The clients' records refute it:
the 101 requests include reads by version ID and two listings, and they began in two groups, of 40 and 61, each within a fraction of a second.
A read barrier runs its callbacks in turn, up to 64 on one goroutine, so one blocked callback fits each group. Both listings resumed together,
after 111 s and 78 s. What blocked is not in the logs, and it did not recur in three later runs. A gateway now repeats a read after 4 s
and fails it after 13 s (`a9e7e30`). That bounds the effect; it does not remove the cause.

**8. Admission by queueing time** (`a9e7e30`, `ca3f2a8`). The gateway enforces it, not the leader: part of the queue is in socket buffers, and a refusal
would cost the leader the same two packets as a request. A gateway lets a set's queue hold 2 s of its replies. With 74,000 connections on 32 nodes,
the load then kept about 52,000/s, but 27% of the requests were refused, most at the node's limit of 2,048, where an admitted connection took its slot again
at once. Requests now wait there in order for 1 s. On 64 nodes, 74,000 connections then got 101,000/s with 3% errors. The two runs are not
comparable, and in both some writes failed for 30 s in a row.

**9. Packets per batch** (`66a3c7a`, `3a2d737`, `efe2a62`). Each direction of Raft had its own TCP connection, so no response carried the acknowledgement of its message.
Every entry went to eight followers at once, read barriers had their own rounds, and the journal sent batches back to back.
Nine simulated voters, a 3 to 5 ms round trip, 1,440 writes and 360 reads a second, with one change removed at a time:

| | Raft messages a second | Mean commit, ms | Mean barrier, ms |
|---|---|---|---|
| All changes | 825 | 11.9 | 11.8 |
| Every follower gets each entry at once | 2,248 | 11.4 | 11.4 |
| Heartbeats confirm every read | 2,384 | 11.9 | 6.4 |
| Pacing does not follow the round time | 2,279 | 6.6 | 6.7 |

So where packets are free and the network is this slow, pacing costs a loaded leader 5 ms. On the VMs it wins. Two pools of 16, six sets each,
25,000 requests a second, trials of 15 to 20 s as seen by one client. Repeats of one row ranged from 100 to 155 ms at p99.

| | Gateways | PUT p50 / p90 / p99, ms |
|---|---|---|
| Before | 15 | 76 / 112 / 153 |
| Shared connection, eager quorum, 3 rounds per interval | 15 | 47 / 72 / 109 |
| The same with `GOMAXPROCS=1`, or 6 | 15 | 68 / 110 / 198, or 51 / 77 / 113 |
| The same with default `GOMAXPROCS` | 20 | 41 / 61 / 93 |
| The same, with the leaders as gateways too | 32 | 65 / 114 / 192 |
| 1 round per interval, or 6 | 20 | 54 / 111 / 210, or 49 / 69 / 114 |
| 4 rounds, and an entry starts when the journal's batch ends | 20 | p99 80 |

A bug kept entries from confirming reads in all of these rows; without it, a leader sends about 560 Raft messages a second, not 900.
The shared connection and the last row's change were not measured alone: an attempt on loopback was lost in the noise of a busy machine.
On 16 local cores, all changes together cut CPU per request by 6 to 21% in two pairs of runs.

Rejected on paper. Relays: a gateway sends a leader about 40 requests a second, so two hops halve the packets of each hop at best, and add a round trip.
A delay before each flush: at that rate it takes 25 ms to pair two requests. The remaining TCP acknowledgements, a quarter of the packets: Linux sends one when
a reader empties its socket, so leaving a byte unread should suppress many, for about 5% of a machine.

**10. The throttle's floor grew with the number of sets.** In the second 80-node run (`4440e31`), 28 sources at 16 MiB/s each sent up to 73,000 versions a second
to 16 machines, and the controller then took the resulting p99 of 1 s as its baseline. Sources now share one floor per eight nodes.

**11. Saturated leaders counted as starved.** In the same run, four leaderships moved to machines that were also gateways. After the power loss, one set changed its leader
twice more within five seconds, and its backlog caused all 14 errors. The threshold is now twice as high, and a leader keeps its first 5 s.

**12. The load generator favoured the slowest node.** It reused its newest connection, and after a stall those all led to the node that had stalled.
Sampled gateways served 916 to 1,384 requests a second; with `--least-connections`, 1,060 to 1,156.

The third run (`5487c17`) had 10 to 12 together, four-core clients, and its power loss in an old pool, as the first did. The second run's harder fault was not repeated.

## What stops the targets on 80 two-core machines

Samples of 8 s from the third run, in percent of one core out of 200. Another 0 to 14 were withheld by the host.

| Machine | Packets a second | Busy | Of which poolstore |
|---|---|---|---|
| Gateway with no data, 1,140 requests a second | 5,300 | 74 | 23 |
| Gateway and follower | 5,800 to 6,900 | 98 to 127 | 38 to 64 |
| Leader, 1,790 requests a second | 6,700 to 7,400 | 123 to 131 | 52 to 59 |
| Leader in the new pool, during the rebalance | 7,200 | 145 | 66 |

In a leader's profile, sockets and TLS take 30%, lookups 16%, applying 16%, the log and shard writes 9%, and flushes and compactions 6%.
During the rebalance, applying and flushing rise to a third. The hosts measured a median of 90% of each VM's allowance.

- **p99 of 50 ms.** A PUT is four sequential round trips: client, leader, journal and log. On nearly idle clusters its p50 was 17 and 21 ms, and its
  p99 31 and 77 ms (a few hundred requests each). A request needs six packet events on servers even with free replication, or 3,750 a second per machine; the run had
  about 6,500. So further batching could save at most 40% of the packets. Carrying the journal in the log entry would save one round trip, which is the
  difference between a PUT and a marker. But markers miss the target too, at 60 ms.
- **1.25 times the p99 with no move.** A read of a moved key adds a round trip, and the walk's work lands on machines that are already near their limit.
  Even with no move, the p99 after the run was 1.25 times that before it.
- **100,000 versions a second.** Nine voters apply each import, so each of the new pool's 16 machines would apply 56,000 records a second. At 38,000
  versions a second they were 140 to 145 busy, and their hosts reported up to 99%. The second run reached 60,000 to 73,000 in the rebalance, at a p99 near 1 s,
  and 54,000 to 74,000 in 25 s of the decommission with a fixed rate of 140 MiB/s, at 207 ms. A move of 100,000 was never observed.
- **A listing page in 50 ms.** It waits for the slowest of 28 to 35 leaders, so its median is about the p98 of a HEAD. During a move it also waits for the slowest source.
  listing.md has the rounds that were removed.

## Still open

- **The default throttle stayed at its floor on 1,000 nodes.** The PUT p99 was 66 ms at 48,000 versions/s, 71 ms at
  215,000/s and 129 ms at 623,000/s, against 44 ms with no move. So most of the rise at low rates does not depend on the
  rate, and the controller gives up speed for little. I set a rate 94 s into the decommission, which would otherwise have taken 21 minutes.
- **Overload was not fair.** In the last test, one node reset connections and another gave no answer for 30 s. I did not keep their logs. `s3-http-layer.md` has the later analysis.
- **An idle voter keeps 103 to 136 MiB**, down from up to 785 (`64ea8aa`). Pebble frees its two memtables only when it is closed.
- **A machine that is both a leader and a gateway saturates.** Clients avoided the leaders in these runs; the product does not move leaders away from busy gateways.
