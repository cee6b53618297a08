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
