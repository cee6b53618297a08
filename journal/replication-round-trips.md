# A replication backlog waited for round trips

## Problem

A backlog drained at 8,000 versions a second, so 20,000 writes a second could not be sustained. See [the first figures](change-feed.md#speed-of-the-first-version).

A profile pointed at the replica's applier, which takes two thirds of that site's CPU: for each version it seeks the fence, the anchor's alias and the version's own alias.
That was the wrong lead. A trace of each request and batch during a catch-up, on 12 cores, showed idle machines:

| | Median |
|---|---|
| A request to the other site, with a round trip of 80 ms | 90 ms |
| A batch of 128 changes | 480 ms |

A scan reads a key's records from the newest to the oldest, and cuts batches anywhere. So nearly every batch has a key whose anchor is missing, and that key takes five round trips:
down by pages of 1, 8 and 64 versions, and up again. The batch held its slot for all of them. The busiest key needed three round trips for 256 versions and a fourth for their older records,
which is 700 versions a second, about its rate of writes.

## Options

| Option | Verdict |
|---|---|
| More batches in flight | Only from 16 to 24. Every further change waits in the replica's log, in front of that site's own clients. |
| **Free the slot once at most a quarter of the batch's keys remain** | Taken. It replaced the rule for long histories. A batch of one record still holds its slot, so a site that is down gets one request at a time. |
| **Postpone the changes beyond one message for each key** | Taken. Otherwise a key with a backlog of 100,000 fills the budget of detached batches, and stops the others. Its cost is a scan that passes those records again. |
| **Send a page's bodies at once if its anchor was missing** | Taken. It saves one round trip in three. |
| **1,024 versions in a message, in place of 256** | Taken, for busy keys. |
| Scan from the oldest record | Not built. A new change of the key starts the same descent anyway. |
| Acknowledge the older records of a key once a newer version has arrived | Not built. It needs the model to show that an anchor implies all older versions, also during a scan. |
| Cache each key's fence and newest version in the applier | Not built. Moves, deletes and restores would all have to invalidate it. |

A comparison and a scan take 4,000 versions in a step, in place of 1,000, because each step costs two round trips.

## Measurements

The four changes were measured together, not each by itself.

`BenchmarkReplication -replicated-rate 5000 -put-duration 6s -existing-versions 20000`, both sites on 12 cores with their drives in memory, one run each:

| Versions a second | Before | After |
|---|---|---|
| Backlog | 3,952 | 10,260 |
| Existing versions | 7,947 | 12,482 |
| `replication compare` | 4,980, in a run with more versions | 18,600 |

On a quiet machine with 32 cores, 9f52cda6 against fa38b7f1, three alternating runs of `BenchmarkReplication -put-duration 7s -existing-versions 50000`. Each has three phases that offer 20,000 PUTs a second.
A limit of 90 s ended the earlier build's runs before their backlog, and the host withheld CPU time in its third.

| Ranges | Before | After |
|---|---|---|
| Existing versions, a second | 10,242 to 10,279 | 23,168 to 24,899 |
| Backlog, a second, with no new writes | | 20,152 to 28,611 |
| `replication compare`, a second | | 20,500, in two runs |
| Median lag of a phase | 0.9 to 3.3 s | 0.25 to 0.28 s |
| Longest lag of a phase | 1.7 to 18.3 s | 0.5 to 0.7 s |
| **PUTs that the primary took, a second** | 17,900 to 20,200; 13,300 to 15,100 in the third run | **14,700 to 18,200** |
| Their p99, against 16 to 30 ms with no replica | 0.09 to 0.9 s; up to 2.5 in the third run | 0.6 to 1.9 s |
| CPU for a PUT at the primary, against 390 to 437 µs with no replica | 547 to 689 | 565 to 672 |
| The same at the replica | 400 to 636 | 612 to 754 |

**The lag is within its target, but one machine no longer carries both sites at 20,000 writes a second.** A lag of seconds had merged a key's changes into fewer messages, and a message is what the replica pays for.
The two sites' servers now take 20 to 22 cores, beside the clients and the delaying proxy. Catching up at twice that rate of writes is missed too, and so is a third more CPU at the primary: it is about half more.

What stands in the way is the replica's applier, on each of six voters: three seeks, one read and four writes for a message. The next steps are to find the anchor as the key's newest version,
which saves one seek, and to let the leader alone evaluate a message, as it does an unread removal. [The next entry](replication-costs.md) continues from here.

MinIO 2025-01-20 on those 12 cores, with one process of six drives (4+2) at each site on a busy SSD, `MINIO_API_REPLICATION_PRIORITY=fast`, the same keys and the same round trip.
Its lag is the time until a HEAD finds each of 30 probe objects at the replica, in one run of 15 s:

| PUTs a second | Median lag | Longest |
|---|---|---|
| 200 | 0.3 s | 0.3 s |
| 278, its highest with 256 connections | 0.6 s | 6.1 s |
