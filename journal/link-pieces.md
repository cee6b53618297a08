# Why a move's bytes delay clients on four-core virtual machines

## The question

On 80 machines a move raised PUT p99 1.3 to 1.7 times, while the median machine used one of four cores and no link carried over 50 MB/s. Which queue holds the clients?

A probe on ten of them timed round trips of 500 bytes, while four machines sent to four others, wrote to their disks, or burned CPU time. Its 17 variants alternated each second, ten times.
Other machines were loading 2 GB/s meanwhile. These are the round trips from a sender to a receiver.

| Background work | p50, ms | p90 | p99 | Receiver's cores: busy, stolen |
|---|---|---|---|---|
| None (two variants) | 2.5 | 5.5 | 12.6 to 12.8 | 0.35, 0.27 to 0.35 |
| Disk, 120 MB/s in requests of 1 MB | 2.6 | 6.5 | 15.4 | 0.40, 0.42 |
| Disk, 60 MB/s | 2.5 | 5.8 | 14.1 | 0.38, 0.36 |
| Fresh memory, 60 MB/s | 2.4 | 5.7 | 13.2 | 0.37, 0.30 |
| Two threads, each busy half of the time | 2.7 | 7.8 | 17.1 | 1.24, 0.39 |
| 30 MB/s in pieces of 96 KiB | 2.5 | 6.7 | 15.3 | 0.60, 0.50 |
| 60 MB/s, 28 KiB | 2.6 | 7.4 | 18.9 | 0.93, 0.64 |
| 60 MB/s, 96 KiB | 2.6 | 7.2 | 17.2 | 0.77, 0.63 |
| The same, paced by the receiver | 2.5 | 6.8 | 17.4 | 0.79, 0.54 |
| 60 MB/s, 448 KiB | 2.5 | 6.4 | 14.9 | 0.76, 0.53 |
| 90 MB/s, 96 KiB | 2.8 | 8.1 | 19.0 | 0.93, 0.63 |
| 60 MB/s in both directions | 3.0 | 9.1 | 24.1 | 0.98, 0.78 |
| 130 MB/s, 112 KiB | 3.0 | 8.9 | 20.2 | 1.10, 0.72 |

The p90 between two idle machines ranged from 5.4 to 8.4 ms over these variants, so small differences mean little.

**No link is full, and the clients wait in no queue of ours.** The median hardly moves at 130 MB/s. We had expected socket buffers, incast, or disk requests that block the virtual network device; none showed.
The tail follows the time for which the host withholds the machine's cores, and traffic raises that. We infer that each wake-up of an idle core queues on the host. Smaller pieces, our first guess, made it worse.

In the archive run, a node's mean probe delay followed its stolen time: 1.5 ms at none, 6 at 1.5 cores, 11 at 2.4. Two or three such nodes had the slowest appends of bodies.

## Changes

| Change | Why |
|---|---|
| A piece is 2 ms of the link, from 96 to 512 KiB | Fewer wake-ups for the same bytes. |
| A gate makes up for a late timer, up to 20 ms | A starved target reached 48 of its 62.5 MB/s, and every stripe waits for it. Idle time still counts for only 2 ms, so a machine with punctual timers has no larger bursts. |
| A slow node says so in each reply | Bodies, batches and background reads then go to others. A gateway sends a member too few bodies to measure it by itself. |

## Alternation on 32 servers

An experimental build (not merged; its switches are in `link-variants.patch`) switched all nodes between seven variants every 6 s, nine or ten times each. One pool of 12+4 drained into another, which served 5,000 requests a second. The hosts withheld 20 cores, and the run was not audited.

| Budget, MB/s | Piece, KiB | Late timers made up | Slow nodes avoided | Shards written, MB/s | p99 of a body's append, ms | PUT p99: all periods, the median period | The servers' cores |
|---|---|---|---|---|---|---|---|
| 3 | 96 | no | no | 73 | 60 | 150, 116 | 11.8 |
| 3 | 96 | no | yes | 69 | 40 | 135, 83 | 12.0 |
| 62.5 | 96 | no | no | 551 | 98 | 201, 127 | 16.5 |
| 62.5 | 256 | yes | no | 544 | 127 | 174, 148 | 15.6 |
| 62.5 | 96 | yes | yes | 547 | 75 | 195, 127 | 16.3 |
| 62.5 | 512 | yes | yes | 531 | 72 | 135, 112 | 15.5 |
| 94 | 512 | yes | yes | 614 | 70 | 201, 119 | 15.8 |

- **Avoiding slow nodes shortens the append's p99 by a quarter to a third,** with and without the move. So it does not lower the ratio.
- **Larger pieces save a fifth of the move's CPU time in the servers.** A gain in latency is not shown: the one leader's stalls set the PUTs' p99. They double the retransmissions, which on 80 machines were nearly all needless loss probes.
- **Making up for late timers shows no gain in rate.** In this shape the targets are workers too, and the fullest link was that of a starved worker.
- A starved node took its capped volume for a hard disk a seventh of the time. A drive with `drive-iops` no longer can.

The avoidance for staged pieces, repairs and compactions came later, and has no measurement of its own.

## On 80 machines

Commit 7bbf3199 with cdd34b62, at `--link-speed 1Gbit`, with a clean audit: 517 and 700 MB/s, against 478 and 551 on other machines before these changes. **It is not valid:** the ratios were 1.44 to 1.50, and 1.60 to 1.87.

- Markers, which carry no body, rose as much as PUTs. The withheld time rose from 35 to 52 cores. **What is full is the hosts' CPU time,** which the move's 1.6 GB/s through tunnels competes for. No queue in a node can put clients ahead of that.
- The earlier run's rebalance had ratios of 1.13 to 1.34 at three quarters of the copy rate. We do not know how much of the difference is the rate, the machines, five changes of leader, or 48 streams in place of 24, which were never alternated.
- Those changes of leader discarded 17% of the copied bytes. With 48 streams, a source has about a third of so short a run in flight.
- In the decommission's first 6 s, client reads waited up to 750 ms for the sources' volumes. One made 175 requests a second for 4 MB/s of shard reads. We infer that these were sparse spans of small bodies, read through the page cache.
  On ext4, such a read of 4 MiB took 9 requests when nothing was cached, and 91 with 100 cached pages in it; the gate counted 5. With `drive-iops` such spans are now direct.

What remains is to send less. Shipping shards would cross the links 1.33 times instead of 2.3, at the price of reading the source's parity. A rebalance's sources have room for that.
