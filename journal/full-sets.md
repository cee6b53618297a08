# Full sets

## Problem

With one pool 97% full and an equal one added, a rebalance never ended: 2,247 moves of 658 versions after 120 s. The plan
gave the full set half of its slots back, the set handed them all off again because it had under 5% free, and the walk copied
every sealed slot to its owner. The new pool then filled and did the same. The map had one fact for two questions: who
takes a slot's writes, and where its data belongs.

## Options

| Option | Result |
|---|---|
| No handoffs during a run | Not built. The run ends, but writes to a full set fail while another pool has room. |
| Walk only seals from before the run's start | Not built. A decommission of an unrelated pool would still copy all data of a pool that had handed off earlier. |
| One home for each slot, with the walk halted until the owner is the home again | Not built. It needs no change in the walk, but a full source can only get room through its walk. If a target fills, the slot's data rightly lies on two sets, which one home cannot say. |
| A list of diversions: each set that handed slots off keeps its own part | Chosen. Fullness never adds work to a run, which is the whole argument that runs end. |

## Decisions

- **Returning slots in mid-run.** Returning them only at the end would be simpler. But at 1 GB/s, five days of diverted
  writes for half of the slots are 200 TB to move back. A set gets its slots back once it has room for everything that it
  would receive, and two margins more. Only a rebalance does so: a decommission frees nothing on the sets that stay.
- **A rebalance starts from the largest holder** of each diverted range. Starting from the owners left the earlier
  `returnSlotsToSources` to undo the handoff, and it stopped at the first owner without a surplus.
- **The account.** A set learns its kept slots with each epoch, and the walk takes them from the map, which is earlier. Between a
  seal and that epoch the set's total includes them, so the leader does not log that report.
- **Deletes.** The reclaiming of deleted versions ran only between runs, so a full pool would have freed nothing during another pool's
  decommission. It now covers the kept slots during a run, and their removal stays out of the run's account.
- **Margins.** A receiver needed 1% more free space than twice the donor's, which refused writes with 1 TB free in a set of
  100 TB. The difference is now at most 256 MiB; each handoff at least halves the room, so there are at most 14.
- **One drive filled from outside** made its set, and so the readiness probe of a one-set cluster, report full. Up to m
  full members are now ignored, as writers go around them.

## Measured

`go test ./internal/control -run FullPool -v`, in simulated time, three pools of 2+1 with the first at its reserve and one
256 KiB PUT a second: the rebalance planned 74.2 MB and moved 75.0 MB, the difference being diverted writes.

## Versions that moved twice

If a set diverted its slots while data was on its way to it, that data went to the temporary owner, and moved again with the return. We had
accepted that, because a model of full pools (`TestFullPoolsOfManySetsAreRebalancedAndRetired`) gave at worst 1.05 times the plan. Then the
simulation filled a target's SSDs for 3 s, and its run moved 232 versions. With three sources and a target that is briefly full, the model gives 1.94.

| Option | Result |
|---|---|
| Give such slots back to their sources | Not built. It sends a full target's writes to the sets that the run is emptying. |
| Every set keeps every diverted slot | Not built. Nodes of two releases would disagree about what a run has to walk. |
| **Each source gets a diversion of its own, and a slot returns only to the set that diverted it first** | Chosen. The map's format is unchanged. The model gives 1.000 and 1.001, and the simulation's run moves 162. |

The simulation's check was inexact too: it compared a version's set with the slot's temporary owner, and now compares it with the home.
That raised its plan for the old code from 166 to 178, which 232 still exceeds by more than the limit of 25%.
Writes that a temporary owner takes during a run still move once, in addition to the plan. Leaving them would split those slots for good.

## A diversion that met another change of the map

On real processes, a few PUTs got 507 in two of six runs just as `rebalance start` followed the addition of a pool. The leader had
decided the diversion on a map that the command then replaced, dropped it, and answered the gateway with success. It now decides again.
With links of 5 ms, starts between 60 and 80 ms after the gateway's request reproduced it every time.

With a 128 MiB SSD, a set also refused bodies because its staging had no room, which the measurements do not show. The leader diverted
its slots and returned them three times in 3 s, and two PUTs that met a return got 507. Slots now stay away for 15 s after a refusal.
One more 507 followed a change of the full set's leader by 0.2 s. The probable cause is that the set was measured as unavailable, so the
leader now measures up to three times; nine further runs had no error, but no test reproduces that case.

## SlowDown with a small SSD

With a 128 MiB SSD, 32 writers of 400 KB got SlowDown in three of four runs of 2,048 objects, on a loaded machine. Their 12.8 MB in flight
nearly equal the 13.6 MB of staging. A refusal voids all later bodies of its extent, and each retry sent all of them at once, so the
journals filled with pieces that nobody would read. Serving the refused requests first did not help by itself: SlowDown after 994 objects.

A packer now also restarts with one body in flight after a refusal, and allows one more for each that it has staged. In simulated time, with
64 writers and journals for 40 bodies, ten of ten runs had failed and taken 10 to 24 s. Now none fails, and they take 1.4 to 3 s.
