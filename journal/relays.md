# Relays

## The problem

With imports and bodies off the leaders' links, a move of small versions still raised every operation's p99 by 1.4 to 1.6 times, and its median by 1.2. Most of the slowest 1% waited on one
leader. Its machine handled 13,000 packets a second against the median's 2,500, and about two thirds of them carried or acknowledged single requests. The move added 0.4 cores there, and pacing
doubles every millisecond that a round gains.

[scale](scale.md) had rejected relays on paper, because two hops at best halve the packets of each. That assumed every member as a relay. With three, each has 800 requests a second to join.

## Options

| Option | Verdict |
|---|---|
| Keep the pacing interval from before the move | Not built. One round for an interval had the p99 of two on these machines ([latency-during-moves](latency-during-moves.md)). |
| The gateway decides from its own rate | Rejected on paper: one sequential client would pay the hop. |
| **The leader asks for relays in its replies** | Chosen. It knows its rate, its callers and its network. |

## Measurements

The prototype, on 32 machines with 12,500 requests a second and a move capped at 54,000 versions a second. PUT p50 / p99 in ms, in the order of time, 20 s each.

| Relays | Move running | Paused | Packets a second on the busiest machine |
|---|---|---|---|
| off | 23 / 67 | 22 / 145 | 15,800 |
| on | 26 / 69 | 22 / 46 | 11,400 |
| off | 21 / 59 | 19 / 43 | 14,600 |
| on | 20 / 37 | 18 / 35 | 11,500 |

One leader's host withheld 1.4 cores in the first two rows, so only the last two compare. The leader spends part of what it saves on shorter rounds.

## A relay that cannot reach the leader

A waiting call probed only its relay, which answered. So it waited for the relay's connection to time out, and again after each penalty of 20 s:
in one simulated minute, three writes took 6.0, 5.0 and 5.0 s. The probe now goes through the relay to the leader, beside a direct one, so that a paused leader
is not blamed on its relays. A probe, and no longer a client's request, ends the penalty. One write of that minute now takes under a second.
