# Connections of a cold cluster

## Problem

When traffic first reached [1,000 nodes](where-the-time-goes.md#hard-cases), PUT p99 was 2.6 to 6.4 s for 10 s. A node had 620 connections, against 220 later. One gateway answered 503 with
`replica is not the leader` after 13 s. A rebalance's first 8 s also had twice the p99 of its later ones, while each node opened 90 connections.

The code gives three causes. `slow_dials_test.go` reproduces the last two in simulated time, with delays in place of the overload that the first causes. **No cluster has run the fixes,** so their effect on those p99s is not measured.

1. **All dials came at once.** Each leader accepted 1,000 connections, and dialled each caller back to check its incarnation.
2. **A slow dial looked like a dead leader.** After 0.95 s, its route dialled all other voters: six connections for each set instead of one. A read of a source likewise dialled another replica every 30 ms.
3. **A search discarded answers that took over a second.** A gateway with such round trips and an outdated leader never found the new one. Its requests then failed with the very error of that run.
   We had taken the failing dials for the cause. They may have been another sign of the same slow machine.

## Options

| Option | Verdict |
|---|---|
| **Each node visits each preferred leader once in 20 s,** from a random set and phase | Chosen. A leader of 1,000 nodes accepts 50 connections a second. An idle connection takes one probe in 40 to 60 s. |
| Connect when the map changes | Rejected on paper: all nodes learn of a new pool together. |
| Visit with a search for the leader | Rejected on paper. A new pool without leaders would be marked as stalled, and each node would search for relays to every dead one. |
| No search while the leader's dial is in progress | Rejected on paper: a gateway without a connection would need 5 s for a failover. |
| A timeout that follows recent dials | Rejected on paper. Concurrent handshakes all end late, so no sample exists when it is needed. |
| **Four such searches at once, and two more each second** | Chosen. A refused dial, or the silence of an established connection, is not limited. |
| A longer timeout for a search | It only moves the limit. The search now ends as before, and **takes a leader's answer whenever it arrives.** |

The first limit covered only dials in progress, and changed nothing: the first reply on a connection was as slow as its dial, and started the search a moment later. A dial now counts as slow for its own duration after it ends.

## Measurements

Those tests have sets of three voters.

| Test | Before | After |
|---|---|---|
| A round trip of 1.1 s, and a new leader | 503 | the PUT succeeds |
| 30 sets, dials of 1.6 s: nodes that are asked for their leader | 90 | 48 to 51, in three runs |
| Followers that a read of a source dials, with dials of 0.2 s | 2 | 1 |
| A gateway's first call to each set, with a round trip of 0.8 s | 2.4 s, by the frames' count | under 1 s |
| **The cost:** a gateway without connections finds the successors of 2 silent leaders | 0.95 s | 0.95 s |
| The same for 10 | 0.95 s | 0.95 to 2.9 s |

An idle cluster now has a connection from every node to every leader, as a loaded one always had: 125 on each of 1,000 nodes, and 1,000 on a leader.

## Not covered

- Traffic or a move that starts within 20 s of the nodes or their pool still meets some cold leaders.
- A move's workers dial the targets' members, and each new owner dials a follower of each source. By the counts, that was almost half of the rebalance's new connections.
- A new control leader still dials all nodes at once.
