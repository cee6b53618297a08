# Bodies and leaders

## Problem

With an archive's traffic (median 4 KiB, mean 8.4 KiB) a set's leader sent 59 to 75 MB/s, on machines that manage 100 to 130, while the median node sent 0.9.
It received every body of up to 64 KiB, sent it to four journals, later wrote its stripes, and served its reads. In a move, the slowest 1% of PUTs waited 547 ms for that append.

A read of a staged body asked a hard disk first, and then every journal: 6.35 drive calls on average. In a bulk upload on 32 machines, 12 of 40,000 PUTs got no answer for 30 s.

Unless stated, figures are from 32 four-core machines with two pools of 12+4, one of which serves 2,500 requests a second. Each is one run. Runs differ in their machines.

## Which bodies travel to the leader

| Limit | Share of PUTs | Share of bytes | Leader's MB/s, in an earlier experiment |
|---|---|---|---|
| 64 KiB | 99% | 87% | 67 to 79 |
| 8 KiB | 72% | 27% | 30 to 36 |
| 4 KiB | 50% | 12% | not run |
| 2 KiB | 28% | 4% | 16 to 27 |

The shares are calculated. At the leader, bodies share batches. At one of 15 members a body is nearly alone in its batch, and costs five requests. 4 KiB removes most
bytes and leaves half of the PUTs batched. The price is packets: 69,000 a second in the whole cluster instead of 42,000, and 16 cores instead of 12.6.

| No move | PUT p99 | Marker p99 | Ratio | Range GET p99 | Leader's MB/s |
|---|---|---|---|---|---|
| Before, first pool and then second | 50, 139 | 22, 46 | 2.3, 3.0 | 43, 79 | 59, 72 |
| After (8d84bbd) | 28, 29 | 17, 16 | 1.62, 1.76 | 32, 28 | 24, 12.5 |
| f6fa1d6, on slower machines | 49, 30 | 34, 20 | 1.46, 1.55 | 68, 38 | |
| 2b824c9, 80 machines, 10,000 a second | 45 | 32 | 1.40 | 40 | 57, with compaction |

Neither 1.5 times the load nor a leader's machine at half its speed has been run.

`TestLeaderSendsAtMostTwoBytesForEachBodyByte` counts 0.87, and 4.27 on c9eed71. It includes the log, one read of each body and all stripes.

- **The leader delegates its stripes** to a member that holds a copy, which reads them locally. By calculation that is a quarter of what the leader still sent for bodies.
  Without an SSD the tail is in the leader's memory and a write is 500 KiB, so it does not delegate. Relaying the copies through a member would add a serial hop to every tiny PUT, and was not built.
- **Compaction copies on another member.** Only the run on 80 machines had enough garbage to show that it ran on the leaders, at 25 to 60 MB/s each. The gain is not measured.
- **Where most nodes lead a set, nobody is avoided.** With 12 drives in each of 16 nodes, four nodes would otherwise carry every body.
- **Leaders keep their data shards.** Leadership changes and layouts do not, and a set would lose a sixteenth of its cold reads.

## Finding staged bytes

| Option | Calls for a small body | Why not |
|---|---|---|
| Ask the shard, then all journals | 17 | Before. |
| Put the first copy on the drive of the body's data shard | 1 | A batch of n bodies then goes to up to n more members. |
| Derive the holders from the offset | 1 | They change with health, and a range read does not know its body's bounds. |
| **Ask the writer** | 1; one more than its pieces for a coded body | Chosen. |

The writer takes the last shard of its layout, so a reader finds it with no new stored field. It answers with the start of the tail, which the reader caches, and with the bytes or their holders.
A range needs only the data pieces that it overlaps, not k. If the writer is late, the reader takes the old path.

## Slow holders

A batch waits for all m+1 holders. With 1 KiB bodies, a new owner's appends took 20 ms for ten seconds and then 10, and they fell when one holder stopped getting copies.
My first guess was the pacer, but the rounds themselves were long. A slow holder raised the estimate from which the hedge delay comes, so it stayed. Three changes followed, and were measured only together:
a holder is compared with the others of its own batches; one spare is asked when only the last copy is late; and a new segment is filled with zeros ahead of its batches.
The append's p99 was then 19 ms with the move paused and 31 with it running, against 28 and 52, on other machines and with other changes. The ratio hardly moved.

Reads of small bodies are not hedged sooner. A hedge is k calls, so covering the slowest 2% would add a quarter to the read calls of a leader that is limited by packets.

## Bulk uploads

| Fault | Cause | Change |
|---|---|---|
| No answer for 30 s | Closed-loop connections collect at the slowest member. Its backlog fell only at a sync, after up to four writes, and the wait had no limit. This is from reading the code. | The backlog falls with each write. A group has a second member. A wait ends with SlowDown after 12 s. |
| Ten members avoided in one millisecond | The prober was paused, so all its probes expired. | The timeout counts intervals, and starts again with any other reply. |
| Narrow extents, and tails left to repair | A piece that was late for 600 ms marked the whole drive as slow, which aborted every write of stripes. The repair read 2.6 GB for 4.8 GB uploaded. | A late piece suspends only staging. Staged stripes wait 5 s. |
| Clients' disk operations waited 500 ms with no move | Journals are half full in the steady state, where stripes have the clients' priority. | Draining starts in the background at three eighths. |

Three bulk uploads on 32 machines then had no failed request, at 336 to 520 MB/s against 267. The first had few of these changes, so they do not prove them.
On 64 machines, with 768 connections that filled the links at about 2 GB/s, 60 of 400,000 PUTs got SlowDown and two still had no answer for 30 s. Each queue had a timeout, but they added up.
The gateway now bounds the wait: 8 s for a buffer, and 18 s for each append. That has not been run at that scale. One timeout for both failed in review: under overload every body got its buffer
just before its deadline, and none of 40 was stored.

A write of stripes no longer paces itself. It is background work, and a writer that falls behind would then wait for it at the link's floor. So it is sent in steps of 16 MB, and can be promoted between them.

A node caches 144 MiB of recent bodies, so that a fast extent's stripes need no read from the journals. That saves one of 4.67 transfers for each byte that it holds.
With memory for two promoted writes as well, a node reached 997 MiB; with one, 865.

A worker that moved a 768 MiB object reached 497 to 537 MiB. A `sync.Pool` keeps one item for each CPU that no other can take, and these were buffers of 8 and 16 MiB.
With `bufferpool` it reaches 401 to 453 MiB.

## Emulated hard disks

`poolbench hdd serve --pools 1 --catalog-dir /dev/shm` on an otherwise idle 32-vCPU machine, three alternating runs of each commit, in MB/s. The second commit has all other changes of the release too.

| Case | c9eed71 | b05dd86 | Median share of the disks' rate |
|---|---|---|---|
| `stream --size 17.2GB` | 1,399, 1,567, 1,580 | 1,557, 1,552, 1,589 | 83% for both |
| `multipart --size 17.2GB`, until the last write | 571, 817, 930 | 1,059, 1,086, 1,130 | 43%, then 58%: short of 80% |
| The same, as acknowledged | 877, 1,342, 1,443 | 1,468, 1,461, 1,622 | 71%, then 78% |
| `rebuild --size 9GB --max-size 256MB`, sustained | 128, 124, 129 | 83, 97, 98 | 81%, then 62% |

- Streams did not get faster. The earlier 74% was one run of 12 GB, and c9eed71 gave that in one of these runs too.
- In `multipart` the disks are 65% busy, and the servers use 15 ms of CPU for each MB, as before. Nearly half of that is TLS and TCP between nodes.
- The rebuild lost a quarter, with 6,000 seeks instead of 3,600. It was not the third extent of each slot group, nor the choice of the rebuilding node. Forcing the drives to count as
  hard disks restored it, but a trace showed that they were recognized within a second of the rebuild. They had counted as SSDs during the load, where concurrent writes then alternate in transfers of 1 MB.
  A write of stripes now allocates its range first. One run on a busy machine gave 121 MB/s and 4,110 seeks, against 92 and 6,870 without that. It took 9.9 s, as c9eed71 does.
