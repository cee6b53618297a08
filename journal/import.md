# Import

## Problem

`mc mirror` copied one of five versions, under a new ID and time. An asset database names the old IDs, so an archive could
not move to poolstore. The copy must run for days against a live source, and end with a proof.

## Finding a version by its foreign ID

| Option | Verdict |
|---|---|
| Scan the key's versions | Linear in a history of 100,000. |
| An index record whose sequence is the ID's hash | A tombstone wins for ever, so a version could not be copied again during a move. Sequences also carry the epoch that says whether a source may hold the record. |
| An alias with the hash in its key, and the version's own sequence | Chosen. It moves, merges and needs a tombstone exactly when its version does. The reader compares the ID, so collisions are harmless. |

A native record is unchanged, byte for byte. An imported one has 4 bytes and its ID more, and an alias of 23 bytes and a key.

IDs from another poolstore look like native ones, and a later write to the same key could get the same (epoch, position). Checking
the aliases on every write would need them from every source before the position is known. A salt in the ID's checksum would
have to reach every place that prints an ID. Each imported bucket instead adds a random multiple of 2^48 to its positions: one
line in the state machine.

## Reading back before the commit

The first design committed a version and then read it through the catalog. A crash between the two leaves a version that the
next pass finds present and never reads. Reading back before the commit closes that, at the price of sending even small bodies
through a packer. For the same reason each record names its pass: the counts of a repeated step are then exact.

## Order

Matching the longest common prefix, and deleting the rest first, would copy a whole suffix again in every pass while one
archived version stays unreadable. Instead a version stays if its sequence follows the previous one's, and an append deletes
the older copy in the same entry. An unreadable version then disturbs nothing, and no version is ever missing.

## Tags and locks

A pass that checked them only when nothing else had changed would lengthen the write freeze by one pass. So every pass checks
them, and `--listing-only` is the exception, which `finish` refuses.

## Splitting

Guessing midpoints between two keys wastes most probes, because keys use a small part of the alphabet. Handing listed pages to
the control leader would make it the limit of a later pass. A binary search over the prefix lengths of a page's last key finds
the largest branches instead. In a test on 100,000 keys of five shapes, 64 ranges take fewer than 192 one-key listings.
The first version took 356 for hashed keys and left ranges whole: a range ends at the first key of the next branch, and the
search found only that key.

## What MinIO does

GetObjectAttributes calls a complete list truncated if the part numbers have gaps, and gives compressed sizes. `HEAD ?partNumber`
checks the number against the real numbers and then uses it as a position. So only the offsets of its answers are used, and
missing ones are filled in if all parts but the last have one size.

poolstore listed whole seconds, and the comparison with MinIO failed at once. Imported versions now list milliseconds.

## Speed

Single runs of `scripts/import/compare.sh`, source and target on one 32-vCPU machine. A PUT costs the target 177 µs and a GET the
source 129 µs, so with the HTTP client, the listing and the read-back the machine's limit is about 65,000 versions a second.

| Change | Load | Before | After |
|---|---|---|---|
| One entry and one stored body for up to 256 versions of a key; concurrent HEADs | 200,000 small versions | 6,600/s; unchanged 25,900/s | 38,400/s; 60,200/s |
| 1,536 connections instead of 256 | 800,000 small versions | 36,600/s | 46,800/s |

Three times the limit was one key, not the cluster. First its versions were copied one at a time, with the machine 26% busy.
Then its 32 concurrent requests waited in line with everybody's: an estimated 24,000 versions at 14 ms would explain the 10.7 s of the unchanged pass.
Then, with large bodies from MinIO, one key held a fifth of the bytes and ran as one stream: 284 MB/s against rclone's 515, with
the machine 21% busy. rclone needs no order. So a key now asks for a whole batch at once, and six of its batches transfer together
and commit in order. A batch waits before its last read, not in its commit: there it would hold the write path's buffers, which
its predecessor may need. These two changes were timed on a quiet machine only together (below); on a busy one the overlap took the 4.2 GB from 13 s to 9.8 s.

The default stays at 256 connections, because the usual source is a live store on hard disks.

The rest of the profile is flat: applying entries on five voters 21% of the target's CPU, `net/http` 20%, growing new goroutines' stacks 6%,
XML 6%, signing 5%. The check of a key's latest version is 9%, but much of that is cache misses that the insert would take otherwise.

### With concurrent requests and overlapped transfers for each key

Six runs of 754c7f1 on one otherwise idle machine with 32 vCPUs (AMD EPYC), with MinIO 2025-01-20 and rclone 1.73.3. poolstore as the
source had 1,536 connections, and MinIO 256. "Busy" is the whole machine's CPU share during the pass, the source included. "vCPU wait"
is the time that the vCPUs waited for the host's CPUs, summed over the whole script, so it cannot be assigned to one pass.

| Run | Source and load | First pass | Busy | Unchanged pass | Busy | rclone | GETs alone | A node's peak memory | vCPU wait; script's time |
|---|---|---|---|---|---|---|---|---|---|
| 1 | poolstore, 800,000 `small` | 35,016/s, 22.8 s | 67% | 52,581/s | 63% | 4,688/s | 75,788/s | 820 MiB | 372 s; 85 s |
| 4 | poolstore, 800,000 `small` | 60,412/s, 13.2 s | 76% | 99,169/s | 78% | 8,056/s | 111,542/s | 819 MiB | 1 s; 61 s |
| 3 | MinIO, 10,762 `small` | 5,186/s, 2.1 s | 33% | 7,021/s | 17% | 5,454/s | 25,939/s | 243 MiB | 2 s; 59 s |
| 6 | MinIO, 20,000 `small` | 6,119/s, 3.2 s | 49% | 11,732/s | 29% | 5,238/s | 16,726/s | 258 MiB | 2 s; 93 s |
| 2 | MinIO, 5,000 `archive` | 445 MB/s, 9.4 s | 34% | 2,695/s | 20% | 433 MB/s | 2,659/s | 805 MiB | 46 s; 95 s |
| 5 | MinIO, 5,000 `archive` | 509 MB/s, 8.2 s | 33% | 3,461/s | 21% | 650 MB/s | 3,251/s | 824 MiB | 3 s; 85 s |

The single runs before the two changes, on another machine of that type, follow. Other commits lie between the two builds as well.

| Source and load | Connections | First pass | Unchanged pass | rclone | GETs alone |
|---|---|---|---|---|---|
| poolstore, 800,000 `small` | 256 | 36,600/s | 53,200/s | 5,700/s | 56,900/s |
| poolstore, 800,000 `small` | 1,536 | 46,800/s | 74,500/s | | 102,300/s |
| MinIO, 23,700 `small` | 256 | 5,700/s | 10,000/s | 4,400/s | 14,500/s |
| MinIO, 5,000 `archive` | 256 | 284 MB/s | | 515 MB/s | |

| Target | Result |
|---|---|
| 50,000 small versions a second from poolstore | Met in run 4, near the machine's estimated limit of 65,000. Missed in run 1, where the host was contended and rclone slowed by the same factor. Not measured again with 256 connections. |
| Twice rclone, from poolstore | Met: 7.5 times in both runs, with 1,536 connections against rclone's 256 transfers. |
| Twice rclone, small versions from MinIO | Missed: 0.95 and 1.17 times, at 20% and 37% of the source's GET rate. |
| Twice rclone, large bodies from MinIO | Missed: 1.03 and 0.78 times, at about 20% of the source's GET rate in versions a second. |

The machine was at most half busy, and GETs alone are much faster. MinIO's own request trace (`mc admin trace`) shows why. These are
single runs of 7ed3de7 on a shared machine with the data in memory, so the counts are exact and the times rough.

| | 20,000 `small` | 5,000 `archive` |
|---|---|---|
| First pass | 4.5 s | 6.3 s |
| Listing pages that the bucket fills | 20 | 5 |
| Pages requested, first and unchanged pass | 29 and 47 | 44; not counted |
| Mean time of a page in the first pass | 845 ms | 307 ms |
| Time until the first body is requested | 0.8 s | 0.8 s |

- **Small versions wait for MinIO's listing.** Alone, a page of 1,000 costs MinIO 0.4 s of CPU. It lists 9,400 versions a second on one
  connection and at most 20,400 on 15. A range lists a page, copies it, and only then lists the next, so its GETs pause for each page.
- **The import lists too much.** A split discards its page, and the last page of a range runs past the range's end. Both costs are
  for each range, so they weigh most in a small bucket.
- **Large bodies wait for splits.** `cutByBytes` divides one page, and the rest of the range stays attached to the last part. The keys
  beyond the first page were first listed after 2.2 s. One narrow range was reached after 4.1 s and three nested splits, and its step
  took the last 2.2 s.

Not built: handing a split's page to its steps, listing a range's next page during its copies, and a boundary at the end of a divided page.

Caveats:

- Run 3 asked for 20,000 versions, and its load ended at 10,762. The script discards the cause. The loads into MinIO counted 599 and 785
  errors with `small`, and 28 in each run with `archive`. The script expects some, because MinIO adds no marker to an absent key.
- In runs 2 and 5, rclone's rate times its 18.4 s and 19.3 s is 8.0 GB and 12.5 GB, for a bucket of 4.2 GB. It probably repeated the
  copy after errors; its log was not kept. Its figure is a transfer rate, not the time of one complete copy.
