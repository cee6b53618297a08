# Bursts that passed the links' gates

## The problem

A move kept each link half idle, and still raised the clients' p99. [link-pieces](link-pieces.md) had found no queue of ours, with four senders and four receivers.
But a worker asks 12 drives for 2 MB each at the same moment. The receive gate holds a sender back only once the socket buffers between them are full,
and those hold about 0.7 MB for each connection. So 8 MB arrived unpaced, once for each stripe: 60 ms of a link of 1 Gbit/s.

Sending had the same flaw. A connection was charged a whole piece for its last bytes, and kept the rest. Sixteen such connections began the next stripe with up to 4 MB.

## The probe

It uses package `rpc` alone, and is not merged. On each of 16 hosts it makes 1,300 calls of 500 bytes a second, while every host reads, or writes, 12 cells of 2 MB once a second.
The variants alternate every 2.4 s.

**On links.** The hosts are network namespaces on a bridge, with a `tbf` queue of 1 Gbit/s in each direction. Three rounds; other work used 14 of the 32 cores.

| Round trip, ms | p50 | p90 | p99 | p99.9 |
|---|---|---|---|---|
| No transfers | 0.2 | 0.5 | 2.0 | 5.2 |
| Reads, all 12 at once | 0.3 | 30.6 | 49.8 | 76.2 |
| 8 ms apart | 0.3 | 10.6 | 21.4 | 31.2 |
| 32 ms apart | 0.3 | 1.4 | 3.7 | 6.5 |
| Writes, with the idle credit | 0.3 | 1.1 | 10.2 | 17.0 |

A second, noisier series had a p99 of 6.1 at 26 ms apart, and of 16.8 at 32 ms, where the host withheld more.

**On 16 four-core virtual machines,** six rounds, the hosts' noise hid nearly all of it: the idle p99 ranged from 9 to 34 ms between rounds.

| | p99, ms | p99.9 | A machine's CPU for each MB that crosses, ms | The process's |
|---|---|---|---|---|
| No transfers | 16.5 | 44 | | |
| Reads at once | 19.2 | 90 | 6.7 | 2.0 |
| 8, 32 and 80 ms apart | 15.7, 17.6, 14.9 | 47, 32, 32 | 7.6, 7.5, 7.8 | 2.1 |
| Writes in pieces of 256 KiB | 60.5, from two bad rounds | 171 | 6.3 | 1.7 |
| 224 KiB, which fill four packets, with `SO_RCVLOWAT` | 16.1 | 39 | 8.9 | 2.0 |
| The same with cubic in place of BBR | 17.7 | 66 | 7.6 | 1.8 |
| The same with pieces of 1 MiB | 16.5 | 33 | 5.7 | 1.2 |

Their tunnel sends 900 TCP segments for each MB, whatever our packets are. That is about 5 of the 7 ms, and nothing in a node can change it.

## Options

| Option | Verdict |
|---|---|
| Smaller socket buffers | They cap a connection at a window for each round trip, and 12 windows still arrive together. |
| Charge the reply to the receive gate before asking | Rejected on paper. A reply that waits for its disk would then arrive unpaced, at any time. |
| **Space the requests by the time that their replies take** | Chosen, at 1.25 times the gate's rate, so that the gate stays the limit. |
| **A last piece costs only its bytes** | Chosen. In `TestIdleConnectionsKeepNoCreditForABurst`, 4 ms sent 4.2 MB before, and under 0.63 now. |

Another model read the change, and found two faults. Urgent repair may exceed the gates, and so is not spaced. And on hard disks the spacing added 0.4 s to
a wait in the disks' queues, which already stagger the replies. So reads from queued hard disks are not spaced, and no reply counts as more than eight pieces.

The reads of a repair's windows still start together.

## On 32 servers

One pool drained into another under 2,500 requests a second. The variants alternated every 5 s, and the run was not audited. Commit 46772891 has the switches.

| Variant | PUT p99, ms: all periods, the median one | MB/s | The machines' cores |
|---|---|---|---|
| Nearly paused | 28, 25 | 26 | 18.3 |
| Before this entry, [work-costs](work-costs.md) and [cheaper-bytes](cheaper-bytes.md) | 47, 31 | 484 | 28.7 |
| With all three | 36, 33 | 488 | 27.5 |
| The same without the spacing, and with the idle credit | 31, 30 | 478 | 27.9 |
| All three, with pieces of 512 KiB | 34, 32 | 435 | 26.1 |
| 1 MiB | 45, 30 | 443 | 25.6 |
| 1 MiB, and 1.2 times the budget | 35, 36 | 508 | 27.0 |

**No variant shows a gain in latency on these machines.** The three entries together save about a tenth of the move's CPU time. The spacing stays for real links, where the probe's p99 fell from 50 to 4 ms.
Pieces of 1 MiB save another tenth for each byte, but a client would wait 8 ms behind one on a link of 1 Gbit/s. [redundant-calls](redundant-calls.md) tried the clients' side.
