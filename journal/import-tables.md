# Importing tables in place of log entries

Each voter of a target decodes, counts, inserts, flushes and compacts every moved record. A worker could build one Pebble table for all of them.
A candidate was to be kept if it at least doubles a rebalance under load at the same p99, and lowers no peak rate by over 5% afterwards.
**Both were prototyped, and neither is built.** One costs more than the log. The other is the cheapest by far, but slows every later listing, and its gain under load is not established.

[import-tables.patch](import-tables.patch) applies to c9140e4a, and has both, the script of the runs and `TestOneVoter`. They are favoured: a table of 32,768 records is visible as soon as
it is ingested, outside the applier, and nothing is fenced, reconciled or kept for a voter that is away.

| `PROTOTYPE_IMPORT` | The table holds | Reads |
|---|---|---|
| `merge` | merge operands under the records' own keys, so a tombstone wins in any order | unchanged |
| `prefix` | values under a prefix of their own | merge two iterators in each partition that has a table |

## One voter beside clients

4.2 million records in 64 partitions, with one client write for four, and each compaction awaited. Three runs on a busy machine, less those of the writes alone.

| | CPU for each record, µs | Table bytes written for each | A listing page afterwards, relative to the log's in the same run |
|---|---|---|---|
| The log | 3.0 to 3.4 | 230 to 300 | |
| `merge` | 7.7 to 10.5 | 770 to 800 | |
| `prefix` | 0.1 to 0.5 | 65 to 105 | 1.15, 1.26 and 1.86 |

**In place is three times as expensive as the log.** Clients write all over a partition, so every table overlaps the memtable and forces a flush. Each flush adds a sublevel to level 0, and six of
them start a compaction that rewrites the base level. An earlier estimate of 1.9 to 3.1 µs missed that, probably because its compactions fell behind and took many tables at once. A move that is spread over
hours does not let them. Ingesting a memtable's worth at once, 150,000 records, would avoid it, and then saves only the insertion and the flush.

The pages' times varied threefold between runs, so only their direction counts: each partition with a table needs a second cursor.

## A whole move

With no clients, 4+2 and five voters, by `perf`, one run each on a busy machine: 54 µs for each version with the log, 44 with `merge` and 50 with `prefix`. The voters' share of the import
falls by about 17 µs with either. Building, sending and reading back the table add 3, and the rest of the difference is noise. Without clients no flush is forced, which is all that [cheaper-versions](cheaper-versions.md) saw.

Under 50,000 requests a second, with 2 million versions in four partitions and a fixed rate of 40,000, the servers use 16 to 17 of 32 virtual CPUs before the move starts.
So a host that withholds CPU time overloads the cluster, and it did in nine runs of thirteen. Three more were lost to the first wrong guess below. That leaves no comparison at this load:

| Import | The host withheld | Versions a second, sustained | PUT p99 in ms, before and during |
|---|---|---|---|
| The log | nothing | 37,800 | 17 and 60 |
| `merge` | 21% | 41,200 | 219 and 98 |
| `prefix` | 15% | 37,900 | 75 and 1,999 |

Half of that traffic, 25,000 requests a second, gave one usable run of each:

| Import | The host withheld | Versions a second, sustained | PUT p50 in ms, before and during | p99 |
|---|---|---|---|---|
| The log | 15% | 34,100 | 12 and 28 | 34 and 121 |
| `merge` | 5% | 41,500 | 7 and 28 | 26 and 133 |
| `prefix` | 13% | 41,400 | 11 and 16 | 26 and 79 |

`prefix` disturbs the clients least, but still triples their p99, where the log raises it 3.6 times. So most of that rise comes from the rest of the move, which has not been traced.

## Wrong guesses

- **The first loaded runs of both prototypes stopped their sets.** A client deleted a record between its table's ingestion and the entry that counts it. That is the hazard for which a real table must stay invisible.
- **Trimming the import's loop would gain a third of its time,** by a profile in which copies of `record.Value` stood out. A fast path, a cache of the last counter and flatter accessors measured 2.3 to 2.4 µs for each record, before and after.

## What would make the prefix pay

It saves about 3 µs on each voter: 18 of about 50 with 4+2, and 30 with 12+4. That cannot double a move that CPU time limits, and 20 µs for a version also needs the rest to halve.
To spare listings, each voter would have to fold a partition's tables into its own keys once the slots are at rest: one rewrite, of perhaps 1.3 µs a record, outside the move.
Tables should then travel in their log entries, in pieces, so that a lagging voter and the archive need nothing new. [table-models](table-models.md) has the remaining rules.
An archive of large bodies gains nothing from any of this: it moves under 3,000 records a second.
