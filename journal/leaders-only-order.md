# Leaders only order a move's records

At 100,000 versions a second on 80 machines, every operation was nearly twice as slow. A target's leader sent 1.44 KB for each moved
version, 51 MB/s against 15 for its clients. Imports shared the clients' log entries and apply batches, and workers ran on other sets' leaders.

Cluster figures here are from 32 four-core virtual machines with 12+4 and four sets in each of two pools. One pool drains into the
other under 12,500 requests a second of `small`, running and paused in turn for 20 s. Each is one run, and the last used other machines.

| Build | Versions a second | Target leader's MB/s | CPU for each version | PUT p50, running to paused | p99, running to paused |
|---|---|---|---|---|---|
| 8eed776, before | 45,000 | 32 | 147 µs | 1.33 | 1.26 to 1.41 |
| 87d52f5: distribution, background entries, and [admission](../docs/internals/background-work.md) | 75,000 | under 18 | 99 µs | 1.29 | 1.21 to 1.75 |
| db048e3: all of this page but the 6 s and the growing batches, and [source-reads](source-reads.md) | 110,000 | not recorded | 108 µs | 1.23 | 1.00 to 1.24 |

The last ratios prove little: their 90% intervals reach 1.8, because one slow machine set the p99 of both states. Against the time
before the move, in which the other pool served, they were 1.6 to 2.4. No run here is valid.

## The bytes of an import

| Option | Leader's bytes for each version, nine voters | |
|---|---|---|
| Before | 1,601, measured | |
| Records coded by column, digests recomputed | about 400, estimated | An MD5, a CRC and a random header are 32 bytes that nothing compresses, and real records have more. |
| Followers relay to the four voters that a commit does not need | five eighths of the above, estimated | The bytes stay on the clients' connections, and a dead relay stalls three others. |
| **The worker sends the records to each voter, and the append names them** | 3, measured | Independent of the records' size. The bytes pass the links' gates. |

`TestLeadersOfNineVotersSendFewBytesForEachMovedVersion` counts them. The third option changes no protocol, so it has no model: a follower restores the entry
before Raft sees it, every log holds the records, and a follower without them has merely lost a message. Committing only a digest would have needed
durable copies with a lifetime of their own. The price is eight more calls for each entry, and a worker that sends the records nine times.

So they are compressed, with S2 because every voter decodes them: 0.2 µs to encode and 1.3 µs for all decodings of a version with five voters. Zstandard was not tried.
A receipt is one byte where the owner read back exactly what was sent, and one digest of those records keeps the check end to end.

## The order in the log

An entry of its own for each import would add a round of packets and fsyncs. So it follows a clients' entry in the same append, and is applied
after their replies, while their next entry commits. The mean wait from commit to reply had doubled in a move at 45,000 a second, from 0.65 to 1.27 ms.
At 110,000 it rises from 0.83 to 0.89, and its p99 from 3.8 to 5.3. The clients still share the fsync of an import's 50 KB.

## What the profiles showed

| Finding | Change | Its own gain |
|---|---|---|
| A new pool's log synced in 1.5 to 1.7 ms, an old one's in 1.0. It has no segments to recycle, so each sync grew a file. | Zeros are written 512 KiB ahead. | 1.06 ms |
| The first read after each range delete sorts all those of the memtable again, and a draining set never fills its memtable. | A flush after 512 of them. | From 12.5% to 2.9% of the source leaders' CPU time |
| An import sought past each record that a client had written. | It first steps up to eight times. | From 42% to 35% of the import's time in the cluster; none in a benchmark with one level |
| A commit waited for all four of its eager followers. | A fifth gets each entry at once. | Not measured alone |
| Each leader also voted in other sets. | All leaders are placed first, and weigh three votes. With four sets on 16 nodes they hold no other. | Not measured alone; their appliers went from 0.25 to 0.13 cores, at a higher rate |
| Under a fixed rate a batch held one second of it. | It grows to an eighth of the walk's time, up to two minutes. | 300 batches became about 40 in a walk of five minutes. CPU time was not measured. |

We suspected compactions. In windows of 2 s, a leader's latency followed the CPU time that its host withheld, and hardly its compactions, so they are not paced.

**The scan stays on the source's leader.** It takes 4% of a core there, and the removals that every voter applies take three times that. It also loads the blocks that the
removal then needs on the leader's applier. A follower's scan would need a barrier and a check of the seal, and the leader would read those blocks anyway.

## A slow leader

In most runs, one leader had most of the slowest 1%, and it changed with the hosts' other load. A replica cannot see the other sets' leaders,
and other nodes avoid the *preferred* leader. So the control group compares the leaders' latencies and changes the map.

The first version waited for 30 s of 1.5 times the median. It replaced a leader whose host withheld up to 2 cores: the set's mean commit fell from 22 to 37 ms to 6 or 7.
The transfer took 36 ms, and the wait had set the p99 of a minute, so the wait is now 6 s. That has been tested only in simulated time.
[slow-leaders](slow-leaders.md) has the choice of the successor, and a second rule.

## The CPU time of a version

`poolbench move --versions 2000000 --rate 0`, 18 processes with 4+2 on a busy 32-vCPU machine, took 68 and 73 µs for each version. That is as before, and far from the goal of 20.

| Part | Share | The step that would remove most of it |
|---|---|---|
| Voters apply the removal | 14% | Spans dropped unread |
| Voters decode, apply and commit the import | 14% | Shipped tables; the counters would stay |
| Flushes | 7% | The same |
| Compactions | 8% | |
| TLS and sockets | 14% | |
| Drives, and the worker's copy | 7% | Whole extents |
| Scheduler, collector, logs, scans, receipts and the rest | 36% | |

A step was to be built only if it gains a fifth. These shares bound each below that, or at it if shipped tables cost nothing, so none was prototyped.
That bound was wrong for shipped tables: see [cheaper-versions](cheaper-versions.md).
