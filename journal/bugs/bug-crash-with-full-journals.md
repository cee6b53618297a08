# Uploads got SlowDown after one node died with full journals

**Found by** the simulation, whose phase then got a sleep (bugs-simulation.md), and by a model that reviewed that change.

**The review.** Without the sleep, 3 of 33 seeds still failed. They shrink an SSD below what its journal holds, which no device does, so the sleep stays.
It also hid a state that can be reached, which `TestUploadsFollowACrashWithFullJournals` now covers: slow disks fill the journals, and one node dies as they recover.
Later uploads got `503 SlowDown` in 2 of 40 seeds, and in none without the crash.

**Cause.** Only repair drains a dead writer's tails, once its lease has ended. The short lease of 4 s applied only after 5 s of refusals, and a body waits for 5 s.

**Fix.** While a member is down, a body waits for 19 s, which outlasts a whole lease. The lease of 4 s applies from the moment at which the leader sees the journals full.

| Tried | Failures, on several threads of a loaded machine |
|---|---|
| A lease of 2.5 s, and a wait of 5 s | 1 of 96 runs. A live writer that missed two renewals also lost its large upload. |
| A lease of 4 s, and a wait of 12 s | 1 of 516. In both logs the leader saw enough journals with room, so the leases lasted 15 s. |
| A lease of 4 s, and a wait of 19 s | 0 of 600 |

**Cost.** An overloaded set with a member down answers `SlowDown` later. While the journals are full, a writer that is silent for 4 s loses its extent: a packer stores its bodies again, and a large upload fails.

**After a power loss.** When all nodes restart, the journals hold only dead writers' tails, but no member is down, so a body waited for 5 s. A lease of 2.5 s did not end that.
The wait of 19 s now also applies to a body that is refused within 19 s of its packer's start, or of a member's return.
`TestUploadsFollowAPowerLossWithFullJournals` got SlowDown in 29 of 60 seeds on one thread. It now does in none of those, and in none of 228 runs on several threads.
