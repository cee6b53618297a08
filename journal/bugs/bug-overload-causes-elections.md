# An overload alone caused elections and ServiceUnavailable

**Found by** a model, in a rehearsal on 40 nodes. A burst above capacity with listings caused changes of leaders, and `decommission start` took 20.7 s.

**Cause.** [Admission](bug-requests-are-not-admitted-by-cost.md) bounded memory, but not the run queue. Go has no priorities, and a goroutine that the network has woken
joins the global queue, which a busy processor reads once in 61 turns. A node had up to 2,000 runnable goroutines, and a probe measured 0.5 to 2.4 s for one pass through that queue.
Heartbeats, votes, polls and the probes of drives and links all waited that long. So leaders were deposed, drives avoided, and healthy links tunnelled. Once, no group had a leader for 10 s.

**Fix.** `admission.StartWindow` lets a [fixed amount of work](../../docs/internals/resource-limits.md#cpu-time) start for each round trip through the poller and the run queue. The rest waits without being runnable.

| Option | Verdict |
|---|---|
| Longer timeouts on a node that measures a delay | Rejected on paper. A follower cannot see its leader's delay, there are a dozen detectors, and every failover would be slower. |
| A limit on the requests in progress that follows the delay | Rejected on paper. Most of them wait for other nodes, so the right limit depends on those, and a slow set would idle the gateway. |
| A thread with a higher priority for consensus | Rejected on paper. A locked goroutine still needs a processor, and the probes pass through the ordinary handlers. |
| **A window for each round trip** | Chosen. It needs no clock and no threshold, and holds nothing back while a processor is idle. |

## Measurements

Twelve nodes with `GOMAXPROCS=1` on four cores of a heavily loaded machine, in memory: a pool of 6+2 and one of 3+1. For 20 s, 8,000 connections sent PUTs, GETs and listings without a pause, and 8,000 more only listings.
A decommission began after 10 s. These are single runs.

| | Before, two runs | After |
|---|---|---|
| Longest pass through a node's run queue | 2.4 s | 0.19 s |
| New leaders | 7 and 6 | 0 |
| `avoiding a drive` | 63 and 70 | 0 |
| Failed PUTs | 4,696 of 20,322, and 5,481 of 28,126 | 0 of 76,544 |
| The slowest PUT | 31 and 26 s | 2.5 s |
| Listings that were answered | 17,600 and 19,100 | 9,900; the others got `SlowDown` |

With listings alone, a client with 1,000 other requests a second had a PUT p99 of 11.4 s before, and 0.13 s after.

A new control leader of 1,000 nodes makes up to 3,000 TLS handshakes at once, so both ends of a handshake pass the window too. With 3,000 dials to a node with one processor, the longest pass through its run queue was
191, 294 and 418 ms before, and 28, 71 and 160 after. That test caused no election either way, and did not cover the dialling end.

**Cost.** Listings no longer take the others' CPU time, so more of them get `SlowDown`: that run answered 960 a second instead of 1,480. Peak PUTs and GETs were the same, 8,600 to 9,700 PUTs a second without the window and 8,600 to 9,800 with it in four alternations. A request costs one atomic addition on each of two nodes, and every 64th or rarer one a byte through a pipe.

**Not covered.** On 1,000 nodes the control leader stayed through two bursts, but [listings](bug-listings-overload-a-large-cluster.md) and [deletes](bug-overload-collects-at-the-slowest-set.md) still deposed leaders of sets.
With `GOMAXPROCS=4`, the 48 threads on those four cores also waited 0.5 s for the kernel. Leaders then handed over as starved, as they should.
Bodies that are already streaming pass no window. With 3,000 connections of an archive's sizes and a third of a core for each node, the run queue still took up to 1.5 s. No leader was deposed in three runs, but drives were avoided 4 to 34 times, and a link sometimes tunnelled.
Charging 16 units for each body over 64 KiB changed nothing measurable in two alternations, and was dropped.
A write that an overload delays behind its client's later write of the key is still [refused as overtaken](bug-abandoned-write-with-a-hidden-close.md), with `ServiceUnavailable`.

**Tests.** `TestHeartbeatDoesNotWaitForABacklogOfRequests` uses the real scheduler. `TestRequestsAndPagesPassTheStartWindow`, `TestKeyOperationsAndScansPassTheStartWindow`, `TestBothEndsOfAHandshakePassTheStartWindow` and those in `admission/start_window_test.go` cover the callers and the window.
