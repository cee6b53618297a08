# The first pool was lost while it had every control vote

A simulated seed lost the first pool 1.1 seconds after the second was added. The control leader moved a vote to a new pool in its
maintenance loop, and the copy had not begun. An override needs one replica, so `pool abandon` was refused for good.

| Option | Verdict |
|---|---|
| An override starts an empty replica from the maps and settings that the nodes have cached | Not built. It is a second way to create the group, for a window of a second. |
| No slots go to another pool while one pool has every vote | Chosen. A loss in that time leaves only an empty pool, which can start a new cluster. |

`pool add` moves the vote itself and waits for it, for at most 5 s. A start waits likewise and is then refused, and a diversion treats the pool as unavailable.
The rule reads the group's actual voters, not the map's, because an assigned voter may have no copy yet.

**Tests.** `TestFirstPoolThatIsLostJustAfterPoolAddCanBeAbandoned` was the expected failure. `TestSecondPoolTakesNoSlotsUntilItHasAControlVote` covers the other two paths.
