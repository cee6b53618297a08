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
ratios of 2.4 to 3.8 at 23,000 to 30,000 versions a second (f18b582 and d03c28e; docs/performance.md).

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
