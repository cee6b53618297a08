# The main job at its limits, with format version 6

This continues [where-the-time-goes](where-the-time-goes.md), with the same method, machines and limits.

## Questions for many machines

One machine has no links, and no hosts that withhold CPU time from some nodes. So only separate machines can answer these.

1. Is the scored `archive` run valid on commit 822da7b7, and how does the clients' p99 depend on the links' budgets? No build since 7bbf3199 had run there. 80 servers.
2. Do 1.5 million versions on each machine fit its volume of 8 GiB, and do the scripts for the burst and the purge work? A refusal on 200 machines would waste half of the machine time. 8 servers have the same density.
3. Which changes to background transfers and to the clients' calls lower p99? One pool of 16 machines drains into another while variants alternate by the clock.
4. How far can the log's gate open on four-core machines, now that copies, flushes and compactions are paced? The same shape, with small versions.
5. Do 1,000 nodes with 300 million versions finish both moves through a power loss and a partition, and what do a burst above capacity and a purge in mid-move do to them? 200 servers.
6. Are the two scored runs on 80 machines valid with all the changes, and at which rates?
7. The second archive run was slower than the first, on other machines. Did the code cause that? Both builds move one pool into another on the same 32 servers.

## Before: the archive on 80 machines, 822da7b7

One run by the full rules, with no failed request in its traffic and a clean audit of 5.84 million versions. Its raw files were lost with the machine that had fetched them, so these figures are from notes.

| | Rebalance | Decommission |
|---|---|---|
| Moved; rate | 57 GB; 483 MB/s | 58 GB; 729 MB/s |
| **Seconds; the limit** | **118; 60** | **80; 33** |
| 50%, 90% and all of the work, seconds | 50, 88, 118 | 41, 66, 80 |
| Why the last were last | after a source's leader changed, two multipart bodies waited 30 s for one read | the start and the tail took 14 s; between them it ran at 900 MB/s |
| The limit that `status` named | the target's incoming links, 62% of the time | the source's outgoing links, 81% |
| Cores of all machines that computed, from 55; that hosts withheld, from 33 | 72; 35 | 75; 38 |

Leaders computed 44% of the time, and the other nodes 20 to 24%. A link's gate held work back for 71 to 98% of the time.

| p99 in ms | PUT | Marker | Version delete | Range GET | Listing page |
|---|---|---|---|---|---|
| No move | 57.3 | 41.0 | 42.0 | 54.3 | 68.6 |
| Rebalance | 59.4 | 43.5 | 45.6 | 56.8 | 79.9 |
| After it | 43.0 | 30.5 | 31.2 | 41.5 | 52.2 |
| Decommission | 58.4 | 38.9 | 40.4 | 55.8 | 72.7 |
| After it | 49.2 | 35.8 | 35.3 | 50.7 | 60.9 |

**The verdict was valid, at 1.16 and 1.06, but only through a noisy reference.** Against the minute after each move, the worst ratios are 1.53 and 1.19.
The same machines then drained a second pool while four budgets alternated, eight periods each. That puts the default's true cost at about 1.33, and at 1.65 for listings.

| A link's budget, MB/s | 2.5 | 30 | 45 | 62.5, the default |
|---|---|---|---|---|
| The move, MB/s | 18 | 373 | 455 | 701 |
| p99 of PUTs, ms | 44 | 51 | 53 | 59 |
| Of range GETs | 45 | 51 | 56 | 58 |
| Of listings | 51 | 68 | 71 | 84 |

The load found a [regression](bugs/bug-streaming-put-is-refused-as-overtaken.md): 67 of its 400,000 PUTs got 503 with no fault.

## The rehearsal of 1,000 nodes: 822da7b7

40 nodes on 8 servers held 12 million versions. The volumes were 59% full after the load and 74% after the decommission, and the audits were clean. A burst with listings caused not only SlowDown,
but ServiceUnavailable and changes of leader. `decommission start` then took 20.7 s, and a node reached 3.2 GiB. That build had no [admission by cost](bugs/bug-requests-are-not-admitted-by-cost.md).

## The log's gate on 32 servers: 59d827d2

12,000 requests a second, all on the target pool, and no audit. The first series had two or three periods of 9 s for each variant. In it, PUT p99 was 63 ms with the move nearly paused and 56 to 76 in all others,
with and without the pacing of copies or of tables: **the noise hid whatever pacing gains there.** The second had two periods of 18 s each.

| The gate's rate | No move, before and after | As it was | Twice | 3.5 times, and links 1.4 times |
|---|---|---|---|---|
| Imports a second that the gates admit | | 143,000 | 290,000 | 490,000 |
| That arrive | | 112,000 | 137,000 | 179,000 |
| p99 of PUTs, ms | 50, 46 | 68 | 72 | 90 |
| Of markers | 42, 34 | 52 | 55 | 65 |
| Of GETs | 52, 41 | 60 | 68 | 81 |

So a wider gate alone gains little, because something else then holds the flows back. The target's leaders computed 60% of the time, its other nodes 41%, and the source's 25%.

The first series also showed that a new way to classify drives by their first syncs took SSDs for hard disks. It was reverted.

**Our own mistake.** In an alternation with an archive, we stopped the source pool without checking that its move had ended. It had not, and the second half of that series was lost.

## After: 300 million versions on 1,000 nodes, 419b6bc3

One run, **not valid**, with a clean audit of 314 million versions. Ten clients sent the traffic. 19 of the 32 clients had begun a `snapshot`, which we ended for lack of time.
A machine with a leader of the new pool lost its power at second 45 of the rebalance, and one with a leader of the draining pool was cut off at second 22 of the decommission, each for 10 s.

| | Rebalance | Decommission |
|---|---|---|
| Moved; rate | 61.3 million; 863,000 a second | 61.9 million; 953,000 |
| **Seconds; the limit** by the links, counted as [before](where-the-time-goes.md#1000-nodes-c24121f2) | **71; 8** | **65; 8** |
| 50%, 90% and all of the work, seconds | 30, 52, 71 | 27, 46, 65 |
| The same of the source sets; of the targets | 59, 62, 68; 61, 64, 68 | 52, 65, 65; 44, 56, 65 |
| Why the last were last | not traced; they had the mean work and calm leaders | likewise |
| The limit that `status` named | the targets' logs, 82% of the time | the source's CPU time for scans 53%, the targets' logs 47% |
| The workers' time | import 84%, copy 13% | import 54%, remove 29%, copy 16% |
| Leaders' machines, percent: computing, withheld, idle | 58 to 61, 3, 36 to 38 | 60 to 62, 3 to 4, 34 to 37 |
| Other machines | 48, 7, 45 | 47, 6, 46 |
| Links, of 115 MB/s; disks busy | 12 to 16; 44 to 47 | 12 to 22; 41 to 46 |
| PUT p50; p99, ms: no move, during | 13.8, 19.7; 39, 116 | 13.8, 19.5; 39, 125 |
| Worst p99 ratio | 3.61 | 3.93 |
| The same without one client, whose own p99 reached 631 ms between the moves | 2.26 | 2.09 |

With 99 million versions, the moves had run at 384,000 and 500,000 a second, at ratios of 2.31 and 2.27. **We know no valid rate at this size.**

The power loss caused 12 errors, and the partition none. But 542 requests got 503 in the traffic's first 12 s, while those 19 clients listed the bucket, and 1,588 in the load, apart from its SlowDowns.

A third move followed outside the timed windows, and was audited too. It had a burst from 63,000 connections, and then a purge of 3.4 million versions from 31,500. **The burst collapsed the cluster:**
it completed about 26,000 requests a second, where the load had stored 670,000, and the steady clients' median reached 22 s. No node exceeded 1.5 GiB, and the move finished.
[Known issues](../docs/known-issues.md#overload) lists what these showed.

## After: the scored runs on 80 machines

One run each, on the same machines, with `--link-speed 1Gbit`. No request failed, also not in the loads, and the audits of 41.4 and 4.7 million versions were clean.
`small` ran ab0703c6 with eight senders, and `archive` 57f90562 with five. **`small` is inconclusive, and `archive` is not valid.**

| | `small`: rebalance | decommission | `archive`: rebalance | decommission |
|---|---|---|---|---|
| Moved | 7.30 million | 7.85 million | 57 GB | 60 GB |
| Rate | 172,000 a second | 364,600 | 331 MB/s | 682 |
| The run before | 124,800 | 195,300 | 483 | 729 |
| **Seconds; the limit** | **42; 12** | **22; 9** | **172; 60** | **88; 34** |
| 50%, 90% and all of the work, seconds | 24, 38, 42 | 15, 20, 22 | 53, 107, 172 | 47, 76, 88 |
| The same of the source sets | 41, 41, 42 | 22, 22, 22 | 121, 121, 121 | one set |
| The same of the target sets | 41, 42, 42 | 22, 22, 22 | one set | 82, 88, 88 |
| Why the last were last | none was | none was | the last version moved at 121 s; a source then rewrote extents for 50 s | 1.06 times the mean versions |
| The limit that `status` named | the targets' logs, 72% of the time | logs 86%, the source's scans 14% | the target's reads 39%, its incoming links 24%, a source's incoming link 25% | the source's reads, 85% |
| The workers' time | import 82%, copy 15% | import 63%, copy 30% | copy 64%, verification 34% | copy 85% |
| PUT p50, ms: no move, during | 22.5, 24.8 | 22.5, 25.3 | 15.2, 15.0 | 15.2, 15.2 |
| PUT p99: no move, during, afterwards | 201, 164, 124 | 201, 127, 85 | 31, 32, 27 | 31, 31, 34 |
| The same without one client | 51, 62, 48 | 51, 64, 46 | | |
| Listing p99, likewise | 85, 105, 95 | 85, 102, 69 | 32, 36, 40 | 32, 44, 41 |
| Worst p99 ratio | 0.82 | 0.63 | 1.15 (listings); others 1.03 | 1.39 (listings); others 1.09 |
| The same without that client | 1.24 | 1.25 | | |

| Percent: leaders, others | `small` rebalance: sources | targets | `small` decommission: sources | targets | `archive` rebalance: sources | targets | `archive` decommission: sources | targets |
|---|---|---|---|---|---|---|---|---|
| Computing, of the cores | 49, 35 | 65, 43 | 53, 32 | 58, 42 | 45, 22 | 46, 24 | 23, 17 | 46, 24 |
| Withheld by the host | 3, 12 | 2, 10 | 1, 3 | 2, 8 | 2, 5 | 0, 4 | 2, 2 | 2, 5 |
| Idle | 48, 53 | 33, 47 | 47, 65 | 40, 50 | 53, 73 | 54, 72 | 75, 81 | 52, 70 |
| Sending or receiving, of 115 MB/s | 17, 11 | 29, 26 | 48, 24 | 23, 24 | 35, 22 | 40, 40 | 38, 42 | 20, 30 |
| Disk: its busy time; for `archive`, its operations of 300 a second | 30, 26 | 36, 33 | 13, 15 | 34, 27 | 14, 18 | 59, 48 | 39, 36 | 24, 27 |
| A link's gate holds work back, of the time | 29, 50 | 53, 56 | 87, 65 | 54, 82 | 85, 75 | 76, 78 | 87, 89 | 41, 87 |

- **One client set the `small` p99.** In the reference and the moves, its p99 was three to eight times the others'. We left it out after seeing the run. The other seven put both moves at the limit of 1.25,
  and at 1.31 and 1.43 against the quiet minutes. The decommission was also too short for 500 listings.
- **The `archive` ratios owe something to the hosts,** which withheld 14 cores, against 33 in the run before. The listings' p99 stayed as high after each move as in it.

## Two builds on the same 32 servers

One pool of 16 machines with 66 GB and capped disks, under 2,500 requests a second. One run each, the older first, with no reference and no audit.

| | Rebalance: seconds until the last version; until the end | Rewritten on the source | PUT p99, ms | Decommission, MB/s | PUT p99 |
|---|---|---|---|---|---|
| 822da7b7 | 90; 94 | 0.8 GB | 70 | 359 | 72 |
| 57f90562 | 94; 141 | 2.9 GB | 52 | 344 | 61 |

So the copies run at the same rate, and the difference is the [rewriting at the end](bugs/bug-rewrites-delay-the-end-of-a-rebalance.md). It may be a regression.

## What stands in the way

| Target | Best rate within 1.25 times | Obstacle | The measurement that shows it |
|---|---|---|---|
| `archive`: 470 and 870 MB/s | 483 and 729 with 822da7b7, against a noisy reference; 331 for the rebalance against a steady one | The rewriting at a rebalance's end. Then the budgets, which are set for p99 and allow about 900 MB/s from one pool, while a move loses a tenth at its ends. On starved hosts even that rate costs a third. | The tables above; [redundant-calls](redundant-calls.md); [ends-of-a-move](ends-of-a-move.md) |
| `small`: 295,000 and 445,000 a second | 172,000 and 365,000, without one client | Latency has no margin left, and the target's leaders compute 65% of the time. A short move also starts slowly. | The decommission moved almost nothing in its first 6 s, and then 308,000 to 711,000 a second. |
| 1,000 nodes: valid at 500,000 | none | The log's gate is set for each set, and here five nodes share four cores. A fixed throttle of 440 MiB/s moved only about 130,000 a second in its first 45 s. | A task waited for a core in 35 to 49% of the time. |
| One machine: 47,000 and 76,000 | 52,000 to 54,000 for the rebalance, in short runs; none for the decommission | Serving the clients alone takes two thirds of the cores. | [paced-copies](paced-copies.md) |

Peak requests did not get measurably slower than with 86652148. In five alternated pairs on a quiet machine, f09ce2e9 served 125,000 to 135,000 GETs a second against 127,000 to 137,000, and 104,000 to 111,000 PUTs against 105,000 to 112,000.
But it used more CPU time in every pair, in which it ran second: 3.4% for a GET and 1.8% for a PUT, by the medians.

| Core-hours | Runs |
|---|---|
| 121 | the first archive run, its alternation and a probe |
| 9 | the rehearsal |
| 91 | the alternations on 32 servers |
| 434 | 1,000 nodes |
| 186 | the two scored runs |
| 30 | the two builds |
