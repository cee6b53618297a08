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

MinIO 2025-01-20 on the same 12 cores, with one process of six drives (4+2) at each site on a busy SSD, `MINIO_API_REPLICATION_PRIORITY=fast`, the same keys and the same round trip.
Its lag is the time until a HEAD finds each of 30 probe objects at the replica, in one run of 15 s:

| PUTs a second | Median lag | Longest |
|---|---|---|
| 200 | 0.3 s | 0.3 s |
| 278, its highest with 256 connections | 0.6 s | 6.1 s |
