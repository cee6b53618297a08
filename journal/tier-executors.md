# Standing executors for lifecycle jobs

## Problem

A pass created an executor and waited for its last job. With a tier that sent 1 MB/s, a restore of 1 kB took 45 s behind one of 45 MB, and 0.5 s alone.
A video master takes hours. Reading the code showed three more waits of the same kind, and a test of each failed before the change:

- Four large transitions took all of a scan's weight, so the scan blocked, with every expiration and every other tier behind it.
- Seven restores took all the weight that their tier's small restores and remote deletes needed.
- A moving key's jobs under `NewerNoncurrentVersions` ran one at a time, uploads included. Only their catalog writes need that.

## Decision

An executor lasts for a leader's term, and there is one for each tier's transitions, restores and remote deletes. It knows its waiting and running jobs by a hash of
their record, and the backoff of each failed one. Producers submit every due job in every pass, and the executor drops the duplicates.
Safety does not depend on any of this: each job is still a conditional write at the key's owner.

| Question | Chosen | Rejected, and why (reasoned, not measured) |
|---|---|---|
| What does a scan do at a full queue? | It goes on. One backlog scan for that tier then reads the records again, and blocks on the queue. | Blocking is the bug. An unbounded queue holds 130 million jobs. A rescan whenever the queue drains is quadratic. A permanent scan for each tier multiplies the reads of every idle day. |
| How does a small body pass large ones? | Five size classes, each guaranteed a quarter of the weight limit. | Two classes put a 50 MB clip behind 100 GB masters. One job for each class, whatever the limit, would keep an upload from ever running alone, which the upload limiter needs before it raises a timeout. |
| Who retries? | The producer submits the job again; the executor asks for a scan at the job's retry time. | If the executor kept failed jobs, those that always fail would fill its queue, and a remote delete would skip its check of the read leases. |
| What follows 16 failures in a row? | The executor pauses and keeps its queue, so the order rotates by itself. | Dropping the queue needed a resume index and a list of postponed uploads. Both are deleted, as is the separate list of denied deletes. |

## What failed

- The backlog scan was first started at the first overflow. The regular scan overflowed again meanwhile, which caused a third reading: 15,362 records for 5,120 versions. It now starts when the regular scan ends.
- `TestUndeleteAndOverwriteRestartTheNoncurrentDays` delayed its expirations behind blocked uploads, which is no longer possible. It now delays them with stale settings, and requires all 200 keys to be edited in time, where one sufficed.

## Cost

Buffers are bounded for each executor, no longer for each pass: 64 MiB, or twice that while all five classes are busy. Each tier has two polls of the tasks instead of one.
A restore's size comes from the local record, so during a move it is assumed. A poll blocks on a full class, so a small restore can wait behind more than 1,024 large ones.
