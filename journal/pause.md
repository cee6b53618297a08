# Pausing a run

A stop is a change of the map: it is refused while a node is down, and gives a draining pool its writes back. Operators
need to hold a run without either. `poolbench` also alternates a paused and a running move every 20 s, so a pause must
take effect within a second and must not lower the rate of the running intervals.

## Where the state lives

In the settings, beside the throttle. Every node evaluates them with its own clock, so the daily window needs no log
entry and works while the control group is down. The window is in UTC: the machines of one cluster may have different
zones, and a zone's rules would need a database in the binary. No safety depends on a pause, so sets do not fence it.

## What a pause does to the walk

| Option | Cost |
|---|---|
| End the walk, and start a new one on resume | No new code in the workers. But a 12+4 source has up to 32 batches of 576 MiB in flight, which would be copied again after each pause, and each range is scanned again. By arithmetic, not measured. |
| A rate of zero in the throttle | Scans and the freeing of space ask for no permit, and every duration that is derived from the rate becomes infinite. |
| Block before each step | Repeats nothing. But a pause of 16 hours would hold 512 MiB of buffers on each worker, and open extents whose leases cost log entries. |
| **Block for a minute, then end the walk** | Chosen. `TestPauseStopsTheWalkAndResumeContinuesIt` counts exactly one copy of each byte over three pauses of 20 s, and no open extent after a long one. |

Three things measured time and had to leave the pause out: the deadline of a task, the pace of scans and rewrites (which
sleeps for a multiple of the last step's time, and would have delayed a resume by 5 s), and the speed sample of a worker.
