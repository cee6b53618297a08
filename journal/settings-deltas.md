# Settings as keyed entries and deltas

## The problem

Buckets, keys and tiers were one JSON document. Each change logged all of it in the control log, sent it to every node, rewrote it on every drive, and logged the sets' part in every set.
It had to fit into one log entry, so 8 MiB bounded everything: about 430 buckets with the largest tags. Policies and encryption keys would multiply both the size and the rate of changes.

## Measurements

One `PutBucketTagging` with 18 KiB of tags that do not compress well, from boto3, on six local nodes. Every bucket has such tags. The figures are for the whole cluster: `write_bytes` and CPU time
from `/proc`, and the loopback's bytes. Each cell has the range of three series of 20 to 100 changes. The machine had a load of 60 to 250 on 32 cores, so latencies only show the order of magnitude.
The two builds ran side by side, not alternately.

| Build | Buckets | Disk, KiB | Network, KiB | CPU, ms | Median latency, ms |
|---|---|---|---|---|---|
| f5cd6ea | 1 | 394-527 | 245-247 | 62-70 | 53-76 |
| f5cd6ea | 400 (7 MiB) | 74,389-74,745 | 67,021-67,052 | 4,219-4,314 | 1,347-1,418 |
| deltas | 1 | 398-558 | 297-299 | 68-74 | 71-98 |
| deltas | 400 | 402-878 | 298 | 70-76 | 69-85 |
| deltas | 10,000 (180 MiB) | 363-455 | 300 | 84-96 | 124-132 |

A series that includes the rewrite of a file writes more: up to 2.2 MiB for each change at 10,000 buckets. Over a whole cycle, rewrites at most double the bytes.

It costs two things. With one bucket, a change sends a fifth more, because S2 has no entropy coding and gzip had. And a voter with 180 MiB of settings reached 2.5 GiB of resident memory.

The tests assert bytes. On three nodes in memory, a change of 2 KB sends 23 KB and writes 73 to 80 KB, with one bucket or 10,000. The delta has 2,395 bytes in both cases, and a set's has 138.
Building, sending and applying it allocates 43 KB and 59 KB; the difference is the path through the tree.

## Decisions

Only the chosen options were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Memory | One copy-on-write B-tree, from the library that Pebble already links. An entry keeps its JSON, so no sender encodes it again. | Copying a map for each revision is linear in the buckets, on every node. |
| Identity of a base | The revision and a hash chain over the changes. The leader computes it, and the others only compare it. | The revision repeats after a restore. A hash of the content needs every release to encode alike. A random ID makes two equal restorations look different. |
| The sets' part | Ordinary entries of other kinds, which the leader derives and logs. A set's delta is a filter. | A projection at each sender gives a set different content depending on the sender's release. |
| More than one message | Pages. A position has a cursor, and each page also updates the earlier ones, so the sender keeps no state. | A pinned blob in byte ranges needs a cache at each sender, and cannot continue from another. |
| Disk | A file of deltas, which the state file commits by naming its length. | A cumulative delta in the state file grows with every change. A file for each delta takes three syncs and an inode. |
| Format version 4 | Settings without a digest marshal as the old document. That is the whole adapter. | A second representation behind an interface. |

A document has no digest, so nothing can prove that two are equal. Only the control log, whose state is deterministic, applies a delta to one. After `cluster upgrade`, the first change sends everything once.

The digest also closed a hole. After a rollback of the control group, a revocation could get the revision that an absent set already had with other content. The set then counted as having applied it.
That is now reported as a rollback, and the revocation stays pending.

## Revoked key IDs stay

A set checks only a key's ID. If an ID could be reused, a request that was authenticated with the old secret would pass. The request's settings revision does not help: it is the gateway's when it
sends, not when it authenticated a long upload. No age is safe either, since a gateway can be cut off for any time. A Bloom filter would be safe and bounded, but it refuses good IDs as it fills.

So each revoked ID is an entry of about 45 bytes. No set holds it, and no other change sends it. A million take 45 MB. They can go once a request names the revision of the key that authenticated it.

## What failed

The tests in memory passed at once. A profile of one, and creating 10,000 large buckets on real processes, found four faults:

1. **A snapshot encoded all settings before its first byte,** which took 6.5 s for the few snapshots of 40 MiB in that test. So 512 MiB would exceed the 20 s that its receiver waits. The settings now follow the snapshot's document in pages.
2. **A file was rewritten inside one change,** by all nodes at once, before they acknowledged. I took that for the cause of the first run's 503s, without its logs, and that was wrong: they came back.
   It was still a stall that grew with the settings. Each change now writes two pages of a successor. A model's review found that those pages could take a full drive's reserve from the state file, so room is checked before each.
3. **A node's history had gaps.** Settings that came in pages, or overtook a concurrent delta, did not descend from those on the drive, so the node wrote everything again. `LinkHistory` adds the missing step.
   Tests show both cases. In the second run, single nodes stalled for a minute from 6,000 buckets on. The third got to 10,000 with 26 retries, so I cannot say how much of that was this fault and how much the next.
4. **The collector's limit was fixed at 896 MiB.** A voter holds the settings twice, encoded and decoded. At 10,000 buckets each voter used 1.6 cores under a few requests, and a change appeared to cost 4 s of CPU.
   The limit now grows by ten times the settings. The fourth run created all buckets in 206 s without a retry; the third had taken 428 s.

The first seeds of the new simulation scenario had one failure, which was the scenario's: it switched m nodes off without first scrubbing a flipped bit, as the main scenario does.
Asking a set for its version before each delta cost a round trip, and moved the race that a test of revocations aims at. The sender now assumes the previous version, and asks only after a refusal.

## Left open

- A voter's replica and its node's view could share their entries, which would halve its memory.
- A node that joins, or repairs its file, writes all entries before it acknowledges.
- During a restoration, the pages so far are in the voter's state file as JSON. That is slow for hundreds of MiB, and was tested only with 40.
- Nothing was run at the limit of 512 MiB.
