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
