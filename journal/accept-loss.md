# Moving a version without its body

One version under compliance retention, damaged on m+1 drives, kept its pool from retiring until 2057: it could be neither moved nor deleted.

| Option | Verdict |
|---|---|
| The walk imports the record without a location, on a flag of the run | Not built. The receipt would have to accept a missing body, which is the check that matters most, and a flag would also cover versions that fail later. |
| Copy the readable ranges, and zeros for the rest | Not built. The body would fail its CRC on every later move, and a ranged GET would return zeros as data. |
| The owner writes a revision that needs no body | Taken. It is what a transition does. The walk already removes an unreadable record whose receipt covers it, so it has not changed. |

The failure list alone is no proof, because the original drives may have come back since. The command reads each body again, and gives it up only for missing or corrupt shards or a wrong CRC, and never while a drive does not answer.
The owner refuses the revision if it has a copy itself. A read tries the copies of at most two sets, which a review pointed out. So the command also needs a run that has ended by itself, and has thus imported every intact copy.

The report counts such a version as moved, because its record has moved, with equal digests. It names the first 128 KiB of them for each run. An index in the catalogs would name all, at any time,
but every way of removing or importing records would have to maintain it.

**Cost:** a whole body is given up for one damaged stripe. The confirmation tells the operator to save the other ranges first.
