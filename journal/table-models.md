# Models of unread removals and imported tables

[cheaper-versions](cheaper-versions.md) measured that a moved version costs 58% less if the voters read no record, and said that its prototype is not safe beside clients.
Three models now say what would make it safe. [Unread removals](unread-removals.md) are built, and [tables](import-tables.md) are not. Each rule below has a counterexample when it alone is disabled; `go test -v ./models/...` prints them.

| Model | Bounds | States | Rules |
|---|---|---|---|
| `unreadremoval` | 3 records, 2 extents, 2 delayed scans, 2 handoffs, 4 changes | 1.1 million | 9 |
| `tablemerge` | 1 version, 3 sets, 2 further handoffs, 1 delayed table | 125,015 | 13 |
| `tableingest` | 1 table, 4 entries, 1 voter in full and 2 holders, 1 lost disk | 10,724 | 9 |

The first idea was one model with replicas, handoffs and records together. The questions separate cleanly, though: what an entry means, and whether every replica gives it that meaning. The split was made on paper.

## Unread removal

The known rule was that the entry applies only if no removal or relocation has touched its span since the scan. A voter that reads no record can check that only against **replicated state**: the position of
the last change of each recent span, and a floor that rises when a span is forgotten. In memory alone, a restarted replica applies a retry that the others refuse. The leader samples its position before it opens the view.

One hazard was new. A range delete also covers the partition's other slots, which the fence does not name. A scan can find none of their records, and a client can write one a moment later. So a range needs every slot of
the partition to be unowned, **at the same epochs as at the scan**: a slot that is acquired, written and sealed again passes a check of its status alone. Otherwise the entry lists its keys. Recording clients' writes as changes
would also be safe, but would cost each write and starve the removals of a rebalance.

## Tables

| Rule | Without it |
|---|---|
| An ordinary record's tombstone, revision and location win over the table's copy | A delete or a relocation is undone. |
| The acceptance is fenced by the seal epoch, and needs the extents' pins | A late one leaves records in a set that nobody reads, or points into a dropped extent. |
| The acceptance subtracts what the owner's tombstones and transitions in its span have made unnecessary | The extent is never freed. Refusing such a span instead would starve under clients that delete. |
| A span takes at most one table, and none after an ordinary import | A repeated batch counts its versions twice. **The second half was new:** the fallback for a failed span must close it. |
| No table for a slot that had several sources, or local records, **when it was acquired** | The same. The present source list does not show that, because a source that has been dropped has left its records. |
| A purge and a source's removal delete both copies, and a source is empty only without tables | A deleted version returns, or records are stranded. |

On the replicas, a table is visible only through a key of the acceptance's ordinary batch. A voter ingests before it applies that entry and never afterwards, because an ingestion shadows the purge. Holders discard a table
only when the log has abandoned it. Two rules came out of the search, both from snapshots: the mark of an ingestion is a key inside the table, and the file stays until the acceptance is flushed. A snapshot from before the acceptance
wipes an ingested table, and its voter may be the last holder.

**For the choice between the two layouts.** The models have tables under a prefix of their own. In place, as merge operands, nothing can hide a table until its entry, because a compaction folds operands for good. Its ingestion would have to
happen on the applier at that entry, after a flush of the earlier ones. That is reasoning, not a result of the search.

**Not modelled:** null versions and the other indexes, conflicts, unreadable bodies, uploads, the catalog's archive, Raft itself, and liveness. A pin's release is one step, and an extent holds one version.
