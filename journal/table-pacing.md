# Pacing the catalog's flushes and compactions

## Problem

Pebble's flushes and compactions were 29 of the 50 µs that a moved small version costs, and no gate governed them. A flush runs at full speed for 0.1 to 0.3 s, and up to three compactions for seconds, on every voter.
In a decommission on one machine, flushes overlapped 85 to 98% of the slowest 1% of PUTs, and 55 to 77% of the time.

## Options

| Option | Verdict |
|---|---|
| A fixed duty cycle: 30% for flushes, 25% for one compaction | The study's prototype. It caps a replica's throughput, and then Pebble stalls the applier. |
| A rate in bytes, or a gate of the admission package | The right rate is that of the arriving bytes, not one that the clients' delay steers: this work cannot be shed, only spread. |
| A backlog from `DB.Metrics` | It takes the database's mutex and waits for the manifest, and counts memtables only when they are full. |
| Staggering the voters' flushes | Random memtable sizes already do that, except for forced flushes. A paced flush lasts for a large part of the time between two, so no schedule could keep them apart. |
| **A duty cycle that follows the bytes committed since the jobs were last idle** | Chosen. |

The duty cycle is `minimum / (1 - backlog / limit)`. The limit is one memtable for flushes and four for compactions. Jobs that follow each other without a gap share one backlog, so a catalog
with many levels also has to finish all of its due compactions within four memtables, or runs them unpaced. A forced flush counts as a full memtable, as it does for Pebble's stall.

The slices are measured in time, so they need no figure for the machine's speed, and the simulation, whose clock stands still during a flush, never sleeps.

## Its own gain

On one machine, switched at random every 1.1 s through four moves, unpaced jobs raised the PUTs' median by 11% and their p99 by 12%, with an error of about 4 points.
[paced-copies](paced-copies.md) has the method, and a move of three minutes. On 32 machines, periods of 9 s showed no difference above the noise.

## Hazards

| What waits for these writes | Handling |
|---|---|
| The applier, at four unflushed memtables | Pacing ends at one. A stall ends it too, should the estimate be wrong. |
| The log's truncation | It waits for at most eight times a flush's work. It used to force a flush whenever none had ended since its last call. It now waits for a running one first, or pacing would have added sublevels. |
| A restore, a shutdown, a reclamation, any space level but the normal one | Each ends pacing within one sleep, of at most 14 ms. |
| Listings | They seek in each sublevel, and a paced compaction leaves up to four more. |

A compaction that drops its input writes nothing, and Pebble's own callback counts only output keys. So its reads are paced too. They are recognized by `vfs.SequentialReadsOption`, which scans no longer use: they keep calling `readahead`.

Another model read the change. It found that a replica's stop waited for a paced flush before it reached `Store.Close`, which is fixed. It also noted that a store which opens with compactions due starts them at the lowest duty cycle. That stays.
