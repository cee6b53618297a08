# The throttle's controller

## Signal

The goal is stated in client p99, so the controller measures that: every gateway keeps a latency histogram per
S3 operation. We rejected CPU and disk utilization, which do not say whether clients notice, and latency at the
catalog leaders, which misses body reads. Controllers on each node would see 50 requests a second at 1,000
nodes, or one tail sample in two seconds, so one node sums the histograms and sets one rate.

It is an integrator on the logarithm of the rate. Its error is the share of requests slower than 1.14 to 1.19
times their operation's baseline p99, divided by 1%. A share can be averaged over bursts; a percentile cannot.

## What the first version got wrong

3 pools of 6, 50,000 requests a second, one run each.

| Version | Rebalance | Decommission | Worst p99 ratio |
|---|---|---|---|
| 841f4d8: fixed floor of 16 MiB/s per source, new baseline after 5 s at the floor | 14,600/s | 6,500/s, unfinished after 143 s | 2.1 and 8.7 |
| 7da994c: floor of 6 KiB per client request, new baseline after 30 s | 28,300/s | 37,000/s | 0.99 and 1.00 |

The two runs stored 2 and 1 million versions, serving changed between them, and the second had a much worse
p99 with no move (139 ms against 90 ms for PUT), so only the rates are comparable.

A trace of the first showed PUT p99 moving between 30 and 125 ms from one half second to the next, with the walk
at 3,000 versions a second. The controller took that noise for its own effect and sat at the floor. A slow move
was itself the worst outcome for clients: two pools carried the load of three, and reads consulted a source, for
minutes.

Measuring the new baseline at the raised floor was wrong too: the queue model in the unit test reached a ratio
of 1.30, because the tolerance was added to a latency that the floor had already raised. Calibration runs at the
fixed floor.

## What stops the 1.25 target

The ratios of 1.0 above did not hold. Once serving had a p99 of 21 to 31 ms instead of 139, the same controller gave
ratios of 2.4 to 3.8 at 23,000 to 30,000 versions a second (f18b582 and d03c28e; performance-0.1.0.md).

To separate the walk from the handoff, we ran a rebalance at 1 MiB/s, about 900 versions a second. The ratio was still 2.0.
So about half of the increase comes from the state of a move, not from copying. The likely causes, which we did not
separate: reads and version deletes make a round trip to a source; a third set starts taking writes, which makes every
batch smaller on a machine whose cores are three quarters busy; and the catalogs grow during so short a run. The 1,000-node
run, with ratios of 1.5 to 2 at the floor, points the same way. A profile under load put source reads at 3% of CPU time.

The controller reads that step as its own effect and stays at its floor. The floor of 6 KiB per request therefore sets the rate,
and it buys that rate with latency: a lower floor would give a ratio near 2, for a move many times longer.

Smaller chunks (256 records) and batches (125 ms) were tried once, on a machine that was saturated with no move, so
the result says nothing. Not tried: skipping a source for keys that the walk has passed, and handing slots over a few at a time,
so that only a small share of requests has a source. The second is the most promising.

## Tracing the tail

That last guess was wrong. We built servers that log the time of every stage of every request, and of every flush,
collection, deletion and step of the walk, and looked at what the slowest 1.5% of PUTs overlapped.

**Much of the fixed cost is a third set, not the sources.** At 12,000 requests a second on 16 cores, GET p99 was 5.5 ms
with two sets, 11.4 ms during the rebalance, and still 10.1 ms after it, with no move. Each set's batches expanded to fill
the CPU: 750 µs per request. Handing slots over gradually would not have changed that, so it was not built. Pacing the
batches (scale.md) and the governor (serving-speed.md) reduced it. `poolbench move` now also compares a phase with the traffic after it.

**Latency is time in the kernel's run queues.** `perf sched` at 20,000 requests a second on 16 cores: 8 context switches per
request, and on average 27 threads runnable but waiting, while 3.5 cores were idle. A thread ran for 27 µs at the median. One
that woke on a busy core waited 2.1 ms at p99, because the tick is 4 ms.

| Overlapping event (one run each) | Share of all PUTs | Share of slow PUTs | Change |
|---|---|---|---|
| Writing a 4 MiB block of bodies | 11% | 34% | A throttled walk copies, verifies and imports 256 records at a time, and pays for each step (d81bc7c) |
| A Pebble flush, about 250 ms of CPU | 40% | 91% | Flushes, compactions, scans and followers' applies yield their core every 200 µs (d4b4995) |
| Deleting a unit's shards, with online discard | 2% | 56% | One extent at a time still stalled the logs for 30 ms, so files are truncated by 256 KiB (245a97e) |
| `poolbench` starting a process to poll the status | 15% | 35% | It calls the admin API. This was an error of the measurement. |

The p99 of a whole run follows the CPU time that the host withholds, which varied from 1 to 987 s between runs. We could not
measure the gain of the small steps or of the truncation alone. For the others, all nodes switched between variants every
400 ms within one run. PUT p50 / p90 / p99 in ms; each variant has only 4 to 8 s per phase, so trust p50 and p90.

| Variant | Rebalance | Decommission |
|---|---|---|
| 16 cores, tmpfs, 20,000 requests/s, 13,000 versions/s: no yielding | 9.9 / 17 / 32 | 7.7 / 17 / 29 |
| yielding | 8.2 / 15 / 21 | 6.8 / 13 / 38 |
| 32 cores, disk, 50,000 requests/s, about 25,000 versions/s: yielding | 19.3 / 36 / 62 | 15.8 / 25 / 45 |
| **and `SCHED_BATCH`** (kept) | 16.9 / 32 / 52 | 13.4 / 21 / 29 |
| and two more Go processors | 16.2 / 30 / 58 | 14.1 / 23 / 34 |
| `SCHED_BATCH`, walk halted | 13.1 / 22 / 35 | 12.2 / 18 / 26 |
| `SCHED_BATCH`, before any move | 10.3 / 15 / 20 | |

A 300 µs time slice and a 1 ms delay before each write to a peer showed no gain. A low thread priority for
background work was rejected without a trial: the garbage collector would wait for a starved thread.

## The roofline of the ratio

The move adds 2.2 to 2.6 cores to the 16 that the servers use for the traffic; the load generator takes 3 more. A profile
shows no large item: of 2.2 added cores, applying Remove on five replicas takes 0.48, applying Import 0.32, flushes 0.31,
scans, receipts and source reads 0.29, and system calls 0.22. The logs' syncs share one single-queue disk with the copies, and their
p99 rises from 3 to 7 ms. A PUT waits for two such rounds in turn.

Even with the walk halted, the table's p90 is 1.2 to 1.5 times that before the move, so the allowance is spent before
anything is copied. The floor stays at 6 KiB per request: at 5 KiB, the rate fell to 24,000 versions a second and the ratios were still 1.7 to 3.

The final runs (performance-0.1.0.md) had a host that withheld almost nothing. The ratios were 1.5 to 1.6 for the rebalance and
2.0 to 5.3 for the decommission. The traffic took only 12 cores there, and 17 with the move. Those runs were not traced, so the cause of the 5.3 is unknown.

## Leaving the floor

When latency does not depend on the rate, the controller needs a baseline from within the run. It waited 30 s for that, and then
rose by about 5% a step. If the floor is close to the calibration's rate, it now calibrates after 4 s and repeats its slow start.
This is tested in the queue model; it was not run on 1,000 nodes.
