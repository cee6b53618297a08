# Deadlines, segments and the remaining time of a run

## Problem

A batch failed for good five minutes after its first error, whatever it had copied since. In simulated time, two
interruptions during a throttled body of 20 minutes failed the version, and a new leader restarted the body at byte 0.
A target that was away for 5.5 minutes failed every version, and an operator had to start again.

## Keeping finished work

| Option | Verdict |
|---|---|
| The source's leader keeps the copied extents open by renewing their leases. | Rejected on paper. A lease lasts 15 s, so any longer partition or election loses everything. |
| Store each part as a record of a new kind at the target. | Rejected on paper. Listings, bucket emptiness, usage and the next walk would all have to skip it. |
| The target stores *segments* under a key prefix of its own, and they reference their extents. | Chosen. |

The target drops a body's segments when the record has moved or failed, and all segments of a slot when it stops listing
their source or owning the slot. Import does not drop them: a leader change between Import and Remove would then copy the
body again. A segment that overlaps a saved one is ignored, so leaders need not agree on the division.

The leader now dispatches segments as it does batches. That removed the second level of dispatch in the worker, and the
handing over of open extents between nodes. With two interruptions of a minute, the test body of 20 minutes costs less
than 1.25 times its size in copies; before, it failed or did not finish.

## What counts as progress

Our first idea was that any written buffer is progress. A batch whose import always fails copies again in each attempt, and would
never be reported. So a task keeps the most bytes that any attempt has copied, and only more than that, or a removed record,
is progress. An attempt that slowly repeats its predecessor shows none, so a task also needs three failures to be overdue.

The waiting versions are not stored. The leader's tasks name them on demand, which needs no log entry while a catalog may be
full, and nothing to clear when the target returns. A new leader starts its five minutes again; the control group
therefore also reports failure after five minutes of a stall in which nothing at all has moved.

Waiting batches used to hold the source's whole budget, so one target that was down stopped the others until its versions
had failed. Each target now has its own share.

## Rate and remaining time

The old rate was the removed versions over the last ten minutes, stalls included: 38 to 55 a second while nothing moved, and
then a remaining time six times too long. A body of 500 GB showed no progress for hours. Now workers report the bytes that
they have written and verified, and the history leaves out the time and the work of each stall.

A batch's bytes must leave that count shortly before the removal adds them. We first took them out when the batch asked for its
import, but a throttle holds that request for seconds. If the history began in such a dip, the remaining time was up to 28% too
short, in 3 of 36 runs of the test. They now leave when the import is admitted: 0.91 to 1.04 of the true time in 48 runs.
