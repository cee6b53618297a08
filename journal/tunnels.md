# One way around a failed link

## Problem

A cut link between a gateway and a leader stalled requests for 10 s, although isolating the leader cost under 1 s. The transport waited 5 s for a silent peer, and only then did the catalog client search for a relay.
Catalog calls and control calls each had their own forwarding, and shards had none: a node that was cut from more than m drives failed large PUTs, and `status` did not name the link.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout for every connection | Rejected: a slow or paused node would lose all its calls, each with an unknown outcome. |
| Forward shards by call too, and fail `ready` otherwise | Rejected: a third mechanism, with the relay as the caller and two copies of each body. |
| Tunnel the connection, once the node answers only through a relay | Taken. |
| Tunnel Raft's messages too | Not built. A quorum already goes around a link, and elections should prefer a node with direct links. |

The evidence makes a short timeout safe: a dead, slow or paused node answers neither way. The ends of a tunnel run the ordinary handshake, so eviction, incarnations and cancellation needed no second implementation.
It replaced `forwarding.go`, the catalog client's search, four methods and the `WithFallback` variants of the calls. The relays that join small requests for a busy leader remain; they are for speed.

The old control forwarding had the target refuse a request older than 2 s. A tunnel's relay enforces a bound instead, of 6 s. That is weaker if the relay is paused between its check and its write, and then equals a direct call to a paused node.

A first version let every failed probe request a check. The relays of those probes then began checks of their own, and by reading, a dead node would have been probed for ever. Only calls that could use a tunnel now request one.

A review found that any byte from the target disarmed the relay's timer, so `TCP_USER_TIMEOUT` backs it; and that one silent connection, or one late probe, closed healthy ones, so bytes on any connection now count as an answer.

During a rolling upgrade, a link to or from a node of the earlier release is not bypassed. Serving its four methods would have kept both mechanisms.

## Measurements

Nine processes on a busy machine, 25 requests a second, packets dropped by nftables. No request failed in any run.

| Fault | Build | Slowest request of each run, in seconds |
|---|---|---|
| One link cut | tunnels | 1.0, 1.1, 1.2 |
| A leader loses 20% of its packets, for 20 s | 859533ba | 0.9, 1.3, 1.6, 1.7, 1.8, 1.9, 2.6, 3.9, 9.3 |
| | tunnels | 0.8, 0.9, 1.2, 1.6, 2.1, 2.7, 3.2, 3.9, 5.4 |
| | tunnels and `TCP_THIN_LINEAR_TIMEOUTS` | 0.8, 1.0, 1.1, 1.3, 1.5, 1.5, 2.2, 2.5, 8.1 |
| | both, and the leadership leaves a node that loses packets | 0.3, 0.3, 0.4, 0.5, 0.7, 0.7, 0.8, 0.8, 1.0, 1.0, 1.2, 2.4 |

The last row ran later than the others, not beside them.

Tunnels do little for a node whose every link loses packets. I guessed that the tail was TCP's doubling timeout. The socket option removes that for six retransmissions, but its gain is within the spread of these runs.
What helped is to stop depending on the node. It reads its connections' counts of retransmissions once a second, and if most of its peers, and at least two, need 8% of their segments twice, it
counts as starved for a minute, so its leaderships leave. The median request then took under 10 ms, where it had taken 100 to 440. One run in twelve still had a request above 2 s, before the transfer.
A single lossy link is bypassed only while it is silent. A lower `TCP_RTO_MIN_US` needs Linux 6.15, and was not tried.

## A storm of searches on 1,000 processes

In a rehearsal with 1,000 processes on 25 four-core machines and 1,500 requests a second, one machine was cut off for 10 s, just as a decommission ended. The whole cluster then failed for four minutes, until a minute after its
traffic had stopped. About 10,000 writes had an unknown outcome, and the audit afterwards was clean.

| For each node | Before the partition | After it | The same fault with slots |
|---|---|---|---|
| Connections | 111 | 1,919 | at most 400 |
| Probes and relayed calls a second | 6 | 164 | at most 16 |
| Failed dials a second | 0 | 64 | at most 1 |
| Failed requests | | most | none; the slowest took 16 s |

Each peer that is silent for half a second caused a search, every 1 to 4 s. A search dials four random nodes, and six relays dial the target. The handshakes overloaded the machines, which made more peers silent.
We read that from the counters and the code, and have no profile of it. A node now has four slots for first searches and one for repeated ones, and a search that fails keeps its slot for 4 s.
The cost: if more than four nodes fall silent together with a failed link, its tunnel is found up to 5 s later for each four.

Each column is one run, and the second had half the versions and its fault earlier in the move. These machines have eight times the processes of the real run.
**Still open:** in the second run the control group changed its leader six times in 35 s. Each new leader dials all 1,000 nodes.

## What remains of the three relays

Tunnels had replaced the catalog's fallback and the control plane's forwarding, but the caller's half of the fan-in relays was still in `catalogclient`: the choice of a relay, its penalty, and
the probes that end a blocked call. That is now `rpc.Forwarder`. A route gives it the candidates and sends each call to its leader through it. Four methods of the transport became private.
Nothing changed on the wire.

An earlier note said that the old relays must stay while a rolling upgrade from f5cd6ea is supported. By reading both builds, that holds for less:

| Mechanism | Needed for that upgrade | State |
|---|---|---|
| Methods 3 to 6: forwarding around a link | No. A node of f5cd6ea that sends one gets an error for the unknown method, so its request fails unapplied. That happens only if a link fails during the upgrade. | deleted |
| Method 2: one relayed call | Its encoding is, in both directions. | stays in any case: it carries fan-in, and the probes that find a tunnel's relay |
| A relay declines calls after a pause (`mayHoldAbandonedWrites`), and a gateway resolves a write that it abandons (`CountIndirectCalls`) | Yes. A leader at format 4 does not have late writes confirmed. | go with format 4 |

Two paths remain, because neither can do the other's job:

| Option | Verdict |
|---|---|
| Fan-in through tunnels | Rejected on paper. A tunnel is one connection from end to end, so the leader would still get a packet for each caller. The gain is from joining many callers' requests. |
| Failed links through method 2 | That was the catalog's fallback. The relay is the caller, so identities and cancellation are lost, and bodies are copied. |
| Delete fan-in | Not tried: its gain shows only on many machines ([relays](relays.md)), and it was not measured again. |
