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
its predecessor may need. These two changes have no timing on a quiet machine yet; on a busy one the overlap took the 4.2 GB from 13 s to 9.8 s.

The default stays at 256 connections, because the usual source is a live store on hard disks.

The rest of the profile is flat: applying entries on five voters 21% of the target's CPU, `net/http` 20%, growing new goroutines' stacks 6%,
XML 6%, signing 5%. The check of a key's latest version is 9%, but much of that is cache misses that the insert would take otherwise.
