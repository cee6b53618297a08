# The main job on 80 and 1,000 nodes

Results are in docs/performance.md. Every figure below is from one run. The VMs' network is a user-space tunnel. A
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
most packets carry single requests. It was not kept. The run used 4 sets per pool. Relaying requests through a set's
other members was not built: by my count the leader would still handle about 19,000 packets a second.

**3. A closed-loop client piles up on the slowest leader.** With 74,000 connections, the first load of the 80 nodes
fell from 88,000/s to about 65,000/s. After three minutes a leader reached its 128 MiB admission limit, clients retried its
SlowDown every 100 ms, and requests timed out after 30 s. The load stopped at 14.8 million versions with 440,000 failed
requests, and finished without errors on 31,000 connections. The audit covered all those unknown outcomes. Not fixed:
admission bounds bytes, and 128 MiB of small requests is over ten seconds of work there. One VM also died before the second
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

Neither fix was in either run.

## Still open

- **The default throttle stays at its floor on 1,000 nodes.** The PUT p99 was 66 ms at 48,000 versions/s, 71 ms at
  215,000/s and 129 ms at 623,000/s, against 44 ms with no move. So most of the rise at low rates does not depend on the
  rate, and the controller gives up speed for little. I did not profile that fixed cost; reads of sources are the likely
  cause. I set a rate 94 s into the decommission, which would otherwise have taken 21 minutes.
- **A listing page takes 1 s at p99 during a move**, against 164 ms. It waits three times for the slowest of up to 125 sets.
- **A few GETs and HEADs got no answer in 30 s** during the 80-node rebalance, with no fault. They read the latest version,
  so hot keys that keep restarting their source reads are my guess. It did not occur on 1,000 nodes.
- **A rebalance ends 15 to 30 s after its last version has moved**, presumably while it frees space. The rates include that.
