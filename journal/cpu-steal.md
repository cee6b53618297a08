# Leaders leave a host that withholds CPU time

## Problem

On 80 four-core virtual machines (fec34cc5, `small`, 50,000 requests a second), PUT p99 was 164 ms before the moves, 160 and 176 in them, and 97 at the end.
The moves were not the cause. One leader had 53 to 86% of the slowest 1% of waits for 200 s, and its host withheld two cores. The control group had replaced
that set's leader twice, so its backoff was four minutes. It replaced 39 others meanwhile, several of them with little steal.

The kernel's steal, as a share of the CPU time that the machine demanded, predicts a leader's latency. From that run's samples of 3 s:

| Steal | Samples | Append a body: p50, p99 in ms | Commit |
|---|---|---|---|
| under 10% | 1,157 | 7.4, 19 | 5.3, 17 |
| 10 to 20% | 572 | 8.4, 27 | 6.0, 21 |
| 20 to 30% | 330 | 9.8, 37 | 7.0, 28 |
| 30 to 40% | 208 | 12, 54 | 8.6, 40 |
| 40 to 60% | 186 | 15 to 20, 92 to 115 | 11 to 14, 62 to 66 |
| more | 124 | 29 to 36, 130 to 176 | 21 to 26, 84 to 115 |
| a new leader's first 3 s, with any steal | 25 | 13, 80 | 8.2, 47 |

## Options

| Option | Verdict |
|---|---|
| A faster rule in the control group, by steal or by the probes' delay | It polls a node every 3 s on 80 nodes and every 40 s on 1,000, and each change sends a map to every node. |
| The replicas' monitor of timer pauses | It counts only pauses of over 30 ms, and had not acted once. A lower limit would count a leader's own load, which once moved saturated leaders in circles. |
| **Followers report their steal in heartbeat responses, and the leader hands over** | Chosen. It needs no map and no reference latency. The other nodes still keep their work off the preferred leader, not the actual one. |

We replayed the machines' recorded steal for 300 random groups of ten voters, with a share of slow requests for each row above that we estimated by eye.
The replay ignores that a leader's load raises its steal.

| Rule | Slow requests | A set's transfers |
|---|---|---|
| Never move | 6.4% | |
| From 40%, to a voter with 20 points less | 0.39% | one in 190 s |
| From 30% | 0.28% | one in 143 s |
| From 25%, with 15 points less | 0.24% | one in 121 s |
| From 30%, and return to the preferred leader when its mean is low | 0.33% | one in 77 s |
| The same, when its decaying peak is low | 0.32 to 0.37% | one in 91 to 139 s |

A review found two faults in the first version. A transfer restarts a checkpoint of the archive, which can take hours, so a leader now stays during one. And any
preferred voter with some steal was refused, also when the control group had chosen it for another reason. Only a replica that has left for its steal now declines.

## Result

One run on 32 other machines: leaders lost 3 to 4% of their cores to steal, and the other nodes 15 to 17%. With no move, the leaders' p99 was 19 ms for a body and 16 for a commit, against 74 and 51 on the 80 machines,
whose hosts withheld a similar share. The eight sets made 28 transfers in eight minutes, the load included; about a third were returns to the preferred leader. The rule was not alternated with its absence.

In an `archive` run on 80 machines, five transfers restarted the sources' walks, and the rebalance discarded 17% of its copies. A preferred leader had come back 42 s after it left, and left again 19 s later.
It now stays away for 15 minutes, unless it is the best successor. The other transfers remain a trade of rate for latency. In that decommission, a leader with about 35% steal stayed and had nearly all of the slowest waits;
we suppose that no voter's peak was low enough.

## Relays

The clients' p99 was still 50 to 60 ms in that run. About two fifths of the relayed requests passed a node with 30% steal or more, and others a leader that was not the preferred one.
The rule that compares round trips rarely refuses such a relay, because a round trip has the delays of both ends. Probes now carry the peak of steal, and a relay declines above 25% and its peers' mean.
An absolute limit alone would leave a leader without relays when all hosts are busy. A gateway used to learn from a client's request that a relay still declines, which would have delayed about 0.2% of them by estimate; it now asks by a probe.

## On 80 machines

One run of `small` on 7103dc2c, with all of this page but the 15 minutes, and with faster moves: 124,800 and 195,300 versions a second, a clean audit and no error. Leaders' p99 in ms:

| | No move | Rebalance | Decommission |
|---|---|---|---|
| Append a body: fec34cc5, and now | 74, 21 | 68, 26 | 79, 26 |
| Commit | 51, 18 | 47, 19 | 51, 18 |

No leader had over 36% of the slowest 1% of those waits. The relays' rule was not measured by itself.

**The run's ratios of 0.85 and 0.78 say little,** because the hosts of two client machines slowed its reference. For the six others, key operations had 1.03 to 1.11 times their p99 before the moves, and 1.15 to 1.26 times that afterwards.
Their listings had 1.39 in the rebalance (0.98 to 1.64). A page then waits for 20 sets instead of 16, four of which import; the sets' barriers and scans did not slow, but the gateways' calls rose from 29 to 37 ms at p99.
What remains in every operation's tail is the gateways whose hosts withhold CPU time. A node cannot pass its own clients on.

## A transfer that waited for its timeout

Raft ignores the order to campaign while a committed membership change is not applied, and a follower applies up to 30 ms late. So a transfer after such a change held
the clients' proposals for 0.5 s or more. The successor now repeats the order when its applier has caught up: under 0.1 s in the test, from 1.18.
