# Latency when one node fails

## Problem

At 40,000 writes a second, the p99 should be back within twice its normal value 2 s after a node is killed, paused or slow.
A lost leader cost a 0.9 s election timeout, and the backlog took another second. A node that ran for 20 ms of every
100 kept the p99 at 85 ms, because it answered every heartbeat and probe in time.

## Decisions

**A shorter timeout, only where silence is evidence.** A fixed 450 ms would hold elections on saturated two-core machines, and
would need faster heartbeats on idle ones. A follower uses it only while the leader's messages are under 50 ms apart, and
not within 15 s of a gap above 300 ms. So an irregular leader causes at most one early election, and a second fault within 15 s
takes 0.9 s. A follower whose own timer fired late first reads its queued messages. The longest request fell from 1.07 s to
0.7 s. Treating a reset connection as a dead leader was not built: it does nothing for a pause or a power loss.

**A starved leader hands over.** Commit latency cannot tell a slow machine from an overloaded set, in which leadership would
circulate. Timer delay can: Go runs timers ahead of queued goroutines, so repeated delays above 30 ms mean that the process
was not running. Followers report the same measure, so nothing moves when all are starved. The transfer comes within a second.
The guess that saturation delays timers less was partly wrong: saturated two-core machines made four transfers in one 80-node run.
The threshold rose from a third to half of the time, and a new leader waits 5 s.

**Reads skip a repeatedly late drive.** They waited for the 30 ms hedge first: on a shared machine the p99 was 27 to 44 ms
with a starved follower, against 22 to 31 ms before. Reconstruction asks every drive, so only one is skipped, and none while
several are late. With that, the benchmark machine gave 21 to 27 ms in five of six seconds, against 20 ms before the fault.

## The benchmark

`kill-leader` used to pick the node with the most proposals since start-up, which no longer led after an earlier case. The
cases now measure who leads. Run each on a fresh cluster to see the short timeout.
