# Making a moved version cheaper

The goal is 20 µs of CPU time for each version with 4+2. A step was to be built only if a prototype gained a fifth. [leaders-only-order](leaders-only-order.md) had only
bounded the steps from a profile. **Two prototypes together reach the goal, in favourable conditions. Neither was built then:** see [unread-removals](unread-removals.md) and [import-tables](import-tables.md).

## Where the time goes

`perf record` of 18 processes with 4+2 and no clients: the voters apply removals (17%) and imports (14%), compact (10%) and flush (9%). That half grows with the number of voters.
`BenchmarkWalkEntries` gives one voter 2.4 µs for an import, 0.9 for a removal in a whole partition, and 6.0 in an eighth of one. Half of that is reading blocks.

## The prototypes

[cheaper-versions.patch](cheaper-versions.patch) applies to ca6169f, and has a switch for each.

| Prototype | What it does |
|---|---|
| Unread removals | The leader reads and verifies the span. The entry carries the changes of the counters, and the keys if other slots are interleaved. Voters read no record. This is most of what dropping a partition unread would save. |
| Large entries | 8,192 records instead of 512. It is the control for the next one. |
| Shipped tables | The leader writes a large entry as a table, with the changes of the counters. Voters sync and ingest it. |

`poolbench move --rate 0 --throttle max --connections 2048 --pools 1 --versions 1200000` on an idle 32-vCPU machine. µs for each version in the rebalance and the decommission, one run each:

| | 4+2, five voters | Gain | 12+4, nine voters | Gain |
|---|---|---|---|---|
| Unchanged, the machine's first run | 69, 59 | | 121, 106 | |
| Unchanged, its last run; the reference | 45, 53 | | 82, 92 | |
| Unread removals | 41, 41 | 17% | 81, 79 | 8% |
| Large entries | 37, 44 | 17% | 63, 79 | 18% |
| Shipped tables, in large entries | 26, 27 | 47% | 44, 41 | 51% |
| All three | 21, 20 | 58% | 33, 29 | 64% |

The two unchanged runs differ by a quarter, perhaps because the first touched the machine's memory for the first time. So only the last two rows are clearly gains.
A series on a busy machine with 2 million versions had the same order: 56, 42, 38, 35 and 30 µs with 4+2, and 87, 76, 67, 49 and 34 with 12+4. One run of all three was audited, and was clean.

## Why shipped tables are not built yet

They pass the test of a fifth, and are the step to build. But the prototype is not safe beside clients, and what makes it safe costs part of the gain:

- It ingests into the records' own key range. An idle target has nothing there, so each table goes to the last level and is never rewritten. With clients, each ingestion would force a
  flush, and could shadow a later tombstone. The tables need a prefix of their own, which every read, listing and snapshot merges, and which must be folded in later.
- An ingestion syncs a file and the manifest on the applying goroutine. That must move off it, or clients' entries wait for two more syncs.
- An ingested table can survive a crash that earlier entries do not.
- The source's small database had whole partitions, where a removal is a range delete. Sets of a large cluster rarely give up a whole one.

Unread removals and large entries each stay under a fifth. Whole extents were not prototyped: drives and the worker's copy take 7%.
