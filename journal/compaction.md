# Compaction without scans

## The problem

The leader scanned the whole extent table whenever the log had advanced (13 s for 20 million extents), and a partition of the catalog for
every 262,144 records that it moved (25 s at 32 million). It merged only extents below 1 MiB.

## Finding the extents

| Option | Why not, or why |
|---|---|
| An index in the leader's memory, fed by the applier | Each new leader scans the table once, and its totals are unknown until then. |
| Summaries of ranges of IDs, rescanned when dirty | Deletes are spread evenly, so every range is always dirty. |
| Keys in the catalog (chosen) | Costs one more key for each batch, and two when an extent's garbage crosses a twentieth. Snapshots carry it. |

An old catalog is indexed 1,024 extents a batch, because one pass would stop a set of 20 million extents for its whole length.

## Finding the records

An extent's list names objects, and two prefix lookups find their versions and parts. I planned to prove a list complete by summing the
ranges found. Concurrent deletes make that sum ambiguous, and it is not needed: an extent that is still referenced after a rewrite without
errors had an incomplete list, and its retry scans.

## Policy

A merge must either give shards of 16 MiB or grow its largest source by half, so a trickle is rewritten a logarithmic number of times. A rewrite
for garbage takes small neighbours along, or its own result would be merged again. Merges that only save seeks run only on hard disks.

`TestYearOfChurnLeavesLargeShardsAndLittleGarbage` runs the policy and the catalog's ranking on sizes alone, for 12+4: a trickle, bursts, multipart
uploads, and 60% of the objects deleted within days or months. Its writer closes every shared extent after 4 hours.

| Written in the year | Stored | Mean shard file | Most garbage after a step | Bytes rewritten for each written |
|---|---|---|---|---|
| 130 GB | 65 GB | 17.7 MiB | 7.3% | 2.3 |
| 476 GB | 232 GB | 20.3 MiB | 6.6% | 1.8 |

The model gives compaction unlimited time. A set that stores much less than 65 GB has a smaller mean, since each of its 16 slot ranges keeps a few small extents.

## Data of 0.1.0

Six processes of 0.1.0 (4+2) stored 1.9 GB of `archive`, and were upgraded onto emulated hard disks. Twelve minutes later, ten of them the
merge delay, a drive's 398 files of 1.2 MiB had become 84 of 5.4 MiB, for 64 slot ranges. The audit was clean. One run.
