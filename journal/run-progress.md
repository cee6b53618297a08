# The percentage, the remaining time and the dry run

## Problem

With mixed sizes a run showed 0.0% at 30 of 68 MiB, 99% at 60% of its time, and a remaining time that was three times too
long, near zero or unknown. On 80 machines a dry run said 26 s for a decommission of 78.

Traces of the sets' reports, on nine processes with a fixed throttle, showed four causes:

1. The percentage counted only removed versions.
2. A worker read 14 MiB at once and then waited 7 s at 2 MiB/s. The meter took those gaps for interruptions.
3. The meter weighed a version as 4 KiB, but a fixed throttle charges only its record.
4. With a few large objects, a rebalance with no writes extended itself from 65 to 97 MiB. The planner's result was no fixed
   point: at the end of the run, a second pass found more to move.

## Options

| Option | Result |
|---|---|
| Forecast from the fixed rate, and credit the time since the last step | 1.05 to 1.44 of the true time up to 80% of a run, and the percentage still stood at 0% for half of it. Pauses upset the credit: 1.35 to 2.6. Dropped. |
| **Forecast from the fixed rate, and read a quarter of a second's bytes at a time** | Chosen; see below. From 256 MiB/s on, the reads are as large as before. |
| Compute the percentage when an entry is applied, as before | The log has no bytes in flight, and another formula would make the replicas of two releases differ. The leader logs the fraction instead. |

Without a fixed rate, a version now weighs 8 KiB: the same 80 machines moved 810 MB of an archive, or 100,000 small versions, in a second.
The planner repeats its pass while that lowers the imbalance, and a run extends itself only by the same test.

## Result

The forecast divided by the true remaining time, at each tenth from 10% to 90% of a run. One run each, of 25 to 65 s, on a shared machine.

| Stored | Throttle | Before | After | The percentage's largest distance from the time's, before and after |
|---|---|---|---|---|
| 6,000 of `small`, and 10 of 16 MiB | 2 MiB/s | 0 to 8.6, or unknown | 0.98 to 1.03 | 30 and 6 points |
| 1,500 of `archive` | 10 MiB/s | 0.37 to 4.1 | 1.00 to 1.10 | 28 and 3 |
| 90,000 of `small`, and 6 of 16 MiB | 2 MiB/s | 0.68 to 3.3, or unknown | 1.12 to 1.31, paused for 5 s in every 10 | 41 and 6 |

The last row is above 1.2 only in its last 9 s. It ran faster than its limit, probably because the permits that wait at the start of a pause are
granted during it.

## With `auto`: the mean rate missed the goal of 20%

The same ratio on clusters, one run each. The first two rows replay the estimator's formula over the polled versions and the nodes' copied bytes,
without its handling of stalls; each of those runs had one fault. The last row is what the status said. Its replay gives 5.3, 1.3, 0.77, 0.46 and 0.38.

| Run | 10% | 30% | 50% | 70% | 90% | Seconds within 20% | The same, knowing the run's mean rate |
|---|---|---|---|---|---|---|---|
| `archive`, 80 machines, rebalance of 146 s | 1.40 | 2.15 | 1.61 | 0.96 | 0.50 | 17% | 50% |
| Its decommission, 124 s | 3.85 | 1.65 | 1.06 | 0.61 | 0.49 | 22% | 67% |
| `small`, 32 machines, decommission of 64 s without its pauses | 3.10 | 1.18 | 0.73 | 0.39 | 0.36 | 23% | 61% |

The rate itself is not steady: it rises for 15 s or more, and falls over the last 20 to 30. No longer run was measured.

| Option, replayed over six runs of 47 to 146 s | Seconds within 20% |
|---|---|
| **The mean rate since the first progress**, as before | 24% |
| The last half of the run, or three quarters | 23%, 24% |
| Start from a prior rate that counts as 90 s | 44% if it is the true mean, 57% at 1.33 times that, and 11 or 12% at half or twice that |
| The last half, and 3 s more for the end | 40%, the best of twelve combinations. On the later run of the last row above: 15%, against 19%. Dropped. |

## With `auto`: the slowest set

Each source now reports the work left for each target, and [the sets end together](steady-moves.md). The forecast is the time that the slowest set needs, at a blend of
its own rate and the mean rate. These are the shares of the seconds, from 10% to 90% of a run, in which a replay of each option was within 20%.
All runs are on 80 machines, and took 37 to 105 s. The last option was chosen on these same runs, and has not run on machines.

| Option | `small`: rebalances | Decommissions | `archive`: rebalances | Decommissions |
|---|---|---|---|---|
| The slowest source or target, over the last half of the run | 83, 100 | 22, 84 | 45, 69 | 17, 24 |
| The mean rate of the last half | 100, 90 | 96, 100 | 16, 51 | 33, 24 |
| The mean rate of the last nine tenths | 100, 88 | 100, 96 | 23, 52 | 65, 39 |
| The slowest over nine tenths, and the side with more sets discounted | 96, 100 | 96, 88 | 29, 52 | 51, 58 |
| **The same over the last nine tenths of the work done, not of the time** | 100, 100 | 89, 100 | 21, 56 | 21, 41 |

- **The first option was our guess, and it was wrong.** The walks correct a set's lag, so its own rate predicts too little. It was up to 1.7 times too long for `small`, and 3.7 for `archive`.
- Once the sets end together, the mean rate is as good. We keep the slowest for a lag that nothing corrects, such as a set on slow disks. On a build without urgency, a rebalance on 160 nodes gave 78 against 19.
- The last option skips the slow start whatever its length. At a tenth of the `archive` runs it gives 5.6, 1.3, 1.3 and 1.3 times the truth, against 31, 1.9, 3.8 and 3.6. Its shares there are mostly lower:
  those runs slowed down later, which we think made a forecast that was too long right by chance. On the four local runs below it gives 75 to 100%, against 61 to 100.
- **`archive` still misses the goal.** At a tenth of the run, the status was 2.6 to 6.2 times too long, because a stream reports nothing until it writes. All four runs had a fault, and the defects
  that the other entry names.
- The status of the option before it on 12 local processes, under 4,000 or 5,000 requests a second, on a shared machine: 65 to 98% in four runs of 30 to 42 s. It was 0.8 to 3.2 times the truth at a tenth,
  which is 3 or 4 s, and 0.96 to 1.21 from three tenths on. No local run took a minute.

## The dry run

The model let a source drive read at 105 MiB/s, so a decommission seemed 2.7 times as fast as the rebalance that corrected the model.
Sixteen drives drained at 682 MB/s when capped, and at 691 when emulated: 41 MiB/s each. With that constant, the same inputs give
65 s for the run of 78, and 10% too long on the emulated disks. That is arithmetic on the two runs that gave the constant, not a new
measurement. An earlier run of the same kind is now preferred as the reference, without its pauses and stalls.

With admission by queueing delay, that model said 84 and 82 s for the two `archive` runs above. Between 10% and 90% of their bytes they moved
430 and 557 MB/s, and each took 20 to 25 s longer than that rate gives. The model now has those rates and 20 s, so it matches these runs by construction.
It was not fitted to the `small` run of 64 s, for which it says 74.

After the gates' start and the batches changed, it was fitted again: 680 and 620 MB/s, 30,000 versions a second for each set, and 8 s. By arithmetic it is within 16% of seven of
the eight runs above, again by construction. The eighth is the decommission before a log without clients had a bound.

## "Safe to power off" under a slow GET

A GET continues from a version's new pool, but a version that was deleted before it moved has none. We first let the set's read pins
delay the retirement for up to 5 minutes. An existing test refused that, rightly: one slow client must not hold a run. Now the run
completes, and the gateway reports its read as a fault, which withholds only the verdict. A gateway checks once a second, so a run that is
shorter than that can still miss it.
