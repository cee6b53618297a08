# A steady rate from the start of a run to its end

## Problem

On separate machines a run's rate rose for 15 s or more, and fell over its last quarter. On 1,000 nodes it fell from 350,000 versions a second to 93,000.
The status had only totals, so we first added `flows`: the work left between each pair of sets. `poolbench` records them, and prints each tenth of a run.

The planner lines the sources up and cuts them among the targets. So in a rebalance each target has four or five sources, and most sources one target;
a decommission is the reverse. No set can take over another's work, and the slowest ends the run.

## Causes

| Cause | Evidence |
|---|---|
| Equal sets admit unequal rates. | 160 nodes on 32 machines, 20 sets of 6+2, 20 million of `small`, 8,000 requests a second. The targets' log gates limited the rebalance, at 23,000 to 40,000 records a second. Three targets ended at 28 to 31 s, and the fourth at 37. The decommission's sources ended at 16 to 29 s. |
| A narrow range had smaller imports. | Removing one of its records costs 2 to 4, so its entries held 256 or 128 records. Every flow had two batches of four entries in the target's queue. The flow that its source already limited thus got the smallest share, and ended alone. |
| A source divided its workers evenly, and in order of arrival. | In that decommission, some flows moved nothing for 12 s. |
| A paced batch of 8,192 records wrote four extents. | Each costs every drive of the target 12 requests, ten for its sync. At the drive gate's floor that allows 9,800 versions a second for each set. This is arithmetic: it fits the 43,300 of four targets on 80 machines, whose gates were not recorded. |
| Such a batch read its sources sparsely. | 25 bytes from the page cache for each byte moved, on the 32 machines. |
| The gates started slowly. | `archive` from one set into another, on 32 machines: 120 MB/s after 5 s, 250 after 20, and 750 after 38. The slowest target drive's gate stayed at its floor for 18 s, and the slowest link's needed 28 s to double. See [admission.md](admission.md). |
| The run waited for the gradual deletion of the source's files. | 4 of that run's 56 s, and 1.4 of 7.4 on emulated hard disks. |

The planner's shares differed by 4% between the targets of that rebalance, and none of these runs extended itself.

## Changes

| Change | Its own gain |
|---|---|
| An import always has 512 records, followed by as many removals as their cost needs. A source divides its limits by the remaining work, as a target does. Paced batches have 32,768 records, in a window that slides with each removal. | In simulated time, three sources with removal costs of 1, 2 and 4 moved 400,000 versions into a log at its floor: 110 s before, the last fifth at a quarter of the rate, and 98 s after, at one rate. 17 extents instead of 51. These three were not measured apart. |
| A flow's first batch has 4,096 records and one extent. | Not measured apart. The larger batches would otherwise leave the logs idle for their whole copy. |
| A walk ends before it drops the emptied extents, unless its set is more than half full. The last walk's end wakes the loop that ends the run. | The 4 s above, and on average half of a poll interval, by construction. |
| **Urgency.** A set's log admits its gate's rate times (its remaining work / the mean)^4, between a half and 2. | See below. |

### Why urgency

| Option | Verdict |
|---|---|
| Give a slow target's slots to a fast one | Rejected on paper: the run must end with equal fills. |
| Hold the fast sets to the slowest one's pace | Rejected on paper. It gains no time, and loses some whenever another set becomes the slowest. |
| Small first batches that double | Rejected on paper. A batch's syncs do not depend on its size, so five flows would have spent 10 s of a cold drive gate on them. |
| Move background work from the fast sets' queues to the slow ones' | Chosen. The total stays about the same, so the run takes the mean set's time. |

With an exponent of 1, a set's lag must grow without bound to be corrected. With 4, a set that is a third slower settles about 15% behind.
The cost: the slowest set is usually the one whose clients wait longest, and it gets more, also at its gate's floor. Only the logs have this factor, so a move that drives or links limit is not evened out.

## On 80 machines

`small`, 16 sets and 4, 50,000 requests a second, in thousands of versions a second. One run each. These builds also have the faster gates, so the gains are not ours alone,
and urgency was never measured by itself on machines. None of these runs kept the latency limit.

| Run | First tenth | The other tenths | Whole run | Before |
|---|---|---|---|---|
| Rebalance, 71 s, with a power loss | 53 | 85 to 120 | 102 | 43 |
| Decommission, 37 s | 27 | 159 to 287 | 215 | 87 |
| With a bound on a log without clients: rebalance, 67 s, with a power loss | 60 | 97 to 131 | 109 | |
| Decommission, 66 s | 56 | 113 to 136 | 119 | |

Every source and target still had work at nine tenths of each run.

`archive` was not steady in the same two builds. It moved 52 and 55 GB in 82 and 95 s (rebalance), and in 84 and 105 s (decommission), each with one fault.

| Finding | Change, **not yet measured on machines** |
|---|---|
| In both decommissions, one flow moved 25 MB/s for 30 s, and 500 afterwards. Its workers advanced in steps of 12 MB, the buffer of a batch in key order. The traffic's small writes had taken the mean of that flow to 75 KB, so we infer that one range was below 64 KiB. Key order costs a request for each body. | Extent order from a mean of 16 KiB. |
| All 24 streams of a rebalance read their first batch at once, and then wrote and verified at once. The target's disks were nearly idle for the first 4 s, and again around second 12. | Paced streams start over 4 s. |
| The last 20 s of a rebalance belonged to a few long batches of one source, each at about 45 MB/s. The newest extents hold the small bodies, so those come last. A target node's restart had also made all batches in flight start again. | Towards the end, a paced batch takes half of its share of what is left. |

## Progress that seemed to pause

At 512 KiB/s, a tester saw no progress for 12 to 16 s. In simulated time, with bodies of 1 KB to 6 MiB, `moved_versions` stood still for up to 15 s and the percentage for 1 s:
a version counts when its batch is removed, and one body of 6 MiB takes 12 s. With equal bodies the longest steps were 4 and 2 s. We changed only the documentation.

A run once showed `stalled` for 2 s. A batch had failed twice because its target had not yet applied the run, and its third attempt was repeating the copy. A task counted as stalled
from 3 s after its first failure until its retry was 3 s old. It must now have kept failing for 3 s, or hang for that long.
