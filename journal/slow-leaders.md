# Which leader is slow, and who succeeds it

## Problem

In an `archive` run on 80 machines, the control group replaced node 16 as a slow leader, and returned the set to it 13 minutes later.
The list of slow nodes was in the control leader's memory, and a decommission had just changed that leader. Node 16 then led for the last three minutes,
with 90 to 93% of the slowest 1% of commits. Node 0 had 71% of them during the reference, and led for four minutes.
The rule compared the geometric mean of a leader's best two seconds, which hides stalls by design.

## Decisions

| Change | Its own gain |
|---|---|
| The map stores when a node was replaced, and each set's backoff. | In a test, only the encoded map passes between decisions, and the set does not return. The rule now needs format version 3. |
| A second rule: the median over 15 windows of 2 s of the commits' 90th percentile, against the other leaders' median. | See the replay below. |
| The successor is the voter with the lowest mean probe delay, and none over 0.5 ms above the leader's. | In that run the other nodes of node 16's pool measured 1.0 to 3.0 ms, and node 16 about 3.2 before it led again. The gain in latency is not measured. |

We replayed the second rule's ratio on the recorded histograms of that run, with seven windows of 4 s.

| Leader | Ratio | With a limit of 1.6 |
|---|---|---|
| Node 16 | 2.0 to 2.7 | Replaced once the set's backoff of a minute ends; before, never |
| Node 0 | 1.9 to 2.1 in the first minute | Replaced after about 30 s of traffic; before, after 250 s |
| Nodes 17 and 32 | 0.5 to 2.1, high only at times | Replaced earlier than before |
| Node 64, the target of the rebalance | 1.3 to 1.4 then; once 1.6 later | Stays during the rebalance |
| Nodes 1, 33 and 48 | at most 1.1 | Stay |

The replay cannot say how the successors would have done. The rule has not yet run on separate machines.

## Rejected

- The tail of whole requests: cold reads from hard disks set it, and another leader would not change them.
- The tail of the last 6 s: one compaction would cause a transfer.
- Each follower's append latency as its speed: followers outside the fastest quorum get entries late on purpose.
