# Not reproduced: runs that moved nothing for 12 and 18 s

**Found by** a model testing an upgrade (12 s, at 512 KiB/s), and by the independent check (18 s). Neither kept its logs, so neither can be traced.

Both watched `moved_versions`, which advances only when a whole batch is removed from its source.

| Measurement | First moved version |
|---|---|
| The setup of the first case on this build: six processes, 20,000 small versions, 512 KiB/s, a load average near 90; six starts | 1.8 to 3.9 s |
| The same with all six processes and four busy loops on one core; six starts | 2.6 to 3.8 s |
| `run-upgrade.sh`, with 27 restarts; the 42 runs that moved a version | median 1.4 s, at most 4.5 s |

The first two rows had no client traffic and no node of the old release, unlike the first case.

The second case needs no stall. Every run was stopped after 5 s, only a move in its first 3.5 s counted, and an import shared the throttle. Three runs like the slowest above give 18 s.
The check now keeps each run until its first moved version, and fails if that takes 18 s.

`TestProgressAndETAFollowMixedSizesAcrossPauses` requires that `progress` grows every 3 s at 512 KiB/s.
