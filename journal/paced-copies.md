# Pacing the copies of small bodies, and keeping the logs supplied

## Problem

The logs limit a move of small versions, but each batch and stage was copied at the speed of the links. On one machine, copies overlapped 57 to 90% of the slowest 1% of PUTs.
So a source's leader now [spreads each copy](../docs/internals/background-work.md#copies-of-small-bodies) over the time in which the log takes the records before it.

The figures on one machine are from a 32-vCPU virtual machine: 18 processes in memory, 50,000 requests a second, and a temporary build with switches and traces (61f90e2e).

## The pacing's own gain

One million versions, three alternating pairs. Pairs of figures are rebalance / decommission. "Worst" covers PUT, GET and version delete; listings had too few samples.

| Copies | Thousand versions a second | PUT p99 in ms: no move; moves | Worst ratio | Stolen cores |
|---|---|---|---|---|
| Paced | 34 / 80 | 16.6; 26.2 / 52 | 1.78 / 3.68 | 0.7 |
| Unpaced | 52 / 88 | 14.9; 18.0 / 35 | 1.39 / 2.47 | 0.2 |
| Paced | 52 / 89 | 15.7; 17.5 / 21.1 | 1.22 / 1.44 | 0.9 |
| Unpaced | 52 / 85 | 14.5; 16.9 / 29.4 | 1.39 / 2.39 | 0.1 |
| Paced | 54 / 83 | 14.6; 15.8 / 19.0 | 1.21 / 1.44 | 0 |
| Unpaced | 52 / 97 | 14.4; 16.3 / 18.3 | 1.27 / 1.45 | 0 |

**The gain is small, and three pairs do not establish it.** The median of the worst ratios is 1.22 / 1.44 against 1.39 / 2.39, but the worst run of all is a paced one: the first on its machine, whose host withheld the most.
On 32 machines, switching the pacing every 9 s made no difference above the noise. It stays, because the order of the stages below builds on it.

## A move of three minutes

The same with 12 million versions, paced, in one run without stolen time. Each column is 20 to 25 s.

| | No move | Rebalance | | | Afterwards | Decommission | | |
|---|---|---|---|---|---|---|---|---|
| Thousand versions a second | | 46 | 57 | 57 | | 60 | 84 | 88 |
| PUT p99, ms | 18.4 | 28.2 | 22.1 | 21.4 | 20.0 | **202** | **205** | 55 |
| Idle cores, of 32 | 7.3 | 3.7 | 4.4 | 5.4 | 5.4 | 2.9 | 3.0 | 3.3 |

Latency does not grow during a move, so no deferred work piles up. But **the short runs flatter the decommission.** With a larger catalog the servers need 21 to 23 cores for the clients alone,
and a move's three to five more saturate the machine. The log's gate holds back too little there, and the yield to an overload acts only once a backlog exists. No lower gate was tried at that size.

## What the slowest requests wait for on one machine

Five switches changed at random every 1.1 s, through two rebalances and two decommissions. The table is a regression on 623 periods of 100 ms. The error of a switch's p99 is about 4 points.

| Change, in percent | A period's PUT p50 | Its p99 |
|---|---|---|
| [Flushes and compactions](table-pacing.md) unpaced | +11 | +12 |
| `SCHED_NORMAL` in place of `SCHED_BATCH` | +10 | +10 |
| Three more processors than the governor's choice | +1 | 0 |
| Followers apply every 10 ms in place of 30 | -3 | -3 |
| The log's gate × 0.6, which flushes and copies follow only later | -2 | 0 |
| A decommission in place of a rebalance | +26 | +27 |

A leader's garbage collection takes 1 to 2% of the time and overlaps 15 to 45% of the slowest PUTs, with or without a move. Its marking lengthens as the block cache fills, because without cgo each block is Go objects.
Handoffs hold 200 to 500 requests for 4 to 13 ms at the median. The rest follows the machine's CPU time, and we found no single queue.
With all workers on the source's nodes, one run had worst ratios of 1.24 / 1.38, which is no evidence of a gain.

## Why imports stayed below the gates on separate machines

On 32 four-core machines, with one pool draining into another, doubled gates allowed 290,000 imports a second and 137,000 arrived. We first suspected the pacing, but unpaced copies were no faster.
The nodes' counters showed the cause: **the workers' outgoing links.**

| Finding | Change | Its own gain |
|---|---|---|
| Leaders and starved nodes get no work, so about half of the source's nodes sent at their budgets of 50 or 70 MB/s, and the others 10 to 15. They sent every import to nine followers, 0.7 KB for each version, behind their shards. | Batches in key order use the side with free links, as copies did. | Emulated: 13.2, 14.1 and 13.5 s before, and 13.6, 13.0 and 12.2 after. That is within the noise. |
| At the start, all four walks of the pool chose the same two nodes that were neither leaders nor relays. | A walk counts each of its tasks once for every set of the pool. | Not measured: one machine has no relays. |
| A stage was two copies, and the next began only when the slower had ended. Later ranges shared the links evenly with the stage that the log waited for. | A stage has four copies, and those of the next start as they end. | Emulated: 22.8, 21.5 and 22.1 s before, and 22.4, 18.7 and 21.3 after. |

"Emulated" is one machine with a `link-speed` of 280 or 400 Mbit, a log that admits 36,000 records a second, and 1,500 requests a second. The two variants ran side by side, and moved 300,000 or 450,000 versions.

Stages that grow by a factor of 1 in place of 2 only moved the log's stall: 20.4, 19.5 and 19.4 s against 19.4, 19.3 and 18.6. A first stage of half the size gained nothing in one run.
Our first emulations had stalls of 5 s between ranges, which were their own: with `--partitions`, the empty ranges fill a flow's three open ones.

## The log's gate

On those 32 machines, with all clients on the target, factors of 1, 2 and 3.5 gave 112,000, 137,000 and 179,000 imports a second, at a PUT p99 of 68, 72 and 90 ms. With no move it was 46 to 54.
The gate is now twice as high on four processors. Larger machines are not calibrated, so theirs rose by at most a half. Nodes on a loopback address keep about their rate, because one machine has no cores to spare.

## Against 86652148

Three alternating pairs with 57f90562, in memory, all with clean audits. **The host withheld CPU time in every run, and more in the newer build's,** so these ratios show no gain: two of its references were already slow.

```
poolbench move --versions 1000000 --connections 2048 --rate 50000 --baseline 6s --sample 0.01
poolbench serve get put --versions 300000 --connections 2048 --duration 3s
```

| Build | Withheld CPU seconds | Thousand versions a second | GET p99 in ms: no move; moves | Worst ratio | Peak GETs a second; µs each | Peak PUTs; µs |
|---|---|---|---|---|---|---|
| 86652148 | 81 | 27 / 79 | 16; 45 / 46 | 3.04 / 3.00 | 115,000; 184 | 101,600; 218 |
| | 259 | 35 / 87 | 26; 48 / 43 | 1.96 / 1.69 | 105,600; 190 | 90,900; 226 |
| | 203 | 39 / 80 | 13; 55 / 44 | 4.51 / 3.31 | 104,000; 184 | 81,000; 248 |
| 57f90562 | 404 | 30 / 65 | 79; 72 / 67 | 0.99 / 0.88 | 91,600; 208 | 78,300; 251 |
| | 309 | 29 / 69 | 60; 56 / 57 | 0.96 / 0.99 | 99,300; 201 | 82,300; 248 |
| | 274 | 38 / 77 | 27; 51 / 56 | 2.11 / 2.22 | 95,700; 202 | 99,300; 219 |

A peak GET cost about 10% more CPU time in the newer build, outside the older one's range. These runs do not separate that from the withheld time.
