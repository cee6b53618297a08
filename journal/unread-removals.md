# Removing moved records unread

Every voter of a source read each moved record again in order to delete it: to check the span's digest, and to subtract it from the counters of its slot,
extent, bucket and tier. That was a sixth of a moved version's CPU time, on the goroutine that also applies the clients' writes, and it counted
against the log's admission as much as an import. [table-models](table-models.md) has the rules that make it safe to skip.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Who computes the totals | The worker, which has the records; the leader | The leader. The worker's copy is seconds old, and any relocation in those seconds would refuse it. The request stays as it was, so an old worker needs no change. It costs the leader a second scan, 1.5 to 2.4 µs. |
| Size | One entry for a batch, which the leader cuts; 2,048 records for each request | 2,048. The counters of 1,024 slots then cost little, and both a list of keys and the fallback stay within a few milliseconds. |
| A refused entry | Scan again; log the request itself | The request. It depends on no scan, so a compaction that keeps relocating cannot starve a walk. |
| Forgetting changes | A stored floor beside the list | No floor: the oldest of the 512 stored changes counts as a change of everything. A handoff leaves only itself, which also covers the neighbours' epochs of the model. |
| Null versions and tombstones | Read them on each voter; list their index keys | List them. Otherwise an unversioned bucket would gain nothing. |
| Uncounted revisions, damaged records, later kinds of records | Totals for each; the old entry | The old entry. They are rare, and a new kind is safe without anyone remembering this file. |

The leader's totals reach every voter, so a location that is damaged in its memory could stop them all. An entry whose totals exceed the counters is refused instead.
A damaged location within another extent's live bytes would not be noticed.

## Its own gain

`BenchmarkWalkEntries`, one voter, with its flushes, on a busy machine:

| µs for each record, three runs | Read | Unread |
|---|---|---|
| A whole partition: one range delete | 1.2 to 1.5 | 0.10 to 0.33 |
| An eighth of a partition: listed keys | 5.5 to 9.6 | 1.5 to 2.2 |

A source that still owns a slot of the partition, or walks it to two targets, lists its keys. So does every removal of `--partitions 2`, where the deletes, their
flushes and their compactions still took about 12 µs of each version on five voters.

A whole move, `poolbench move --versions 1500000 --partitions 3 --rate 0 --connections 2048`, alternating on a machine with a load of 45 to 85. Two runs each, with clean audits; pairs are rebalance / decommission.

| Build | CPU for each version, µs | Versions a second |
|---|---|---|
| 859533ba, before | 52 / 66 and 63 / 81 | 190,000 / 138,000 and 113,000 / 81,000 |
| With only this change | 44 / 56 and 64 / 72 | 192,000 / 151,000 and 128,000 / 113,000 |
| 86d9053b, which also has six voters and copies bodies ahead | 46 / 59 and 59 / 67 | 121,000 / 106,000 and 98,000 / 67,000 |

So it saves about 9 µs in a decommission. The rebalance's gain is within the noise. The last row's lower rate, in moves of four to seven seconds, has not been traced.

## What the simulation does not reach

With the fence disabled, no seed up to 85 failed: none plans two removals of one span within one commit, or relocates a record in that time. So the mutation also
makes the leader propose each entry twice, and seed 2 catches it. Unit tests cover each kind of change, with and without a restart, and compare every database key after both kinds of removal.
