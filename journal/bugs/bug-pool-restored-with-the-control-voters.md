# A restored pool that held the control votes confirmed its own log

**Found by** a model testing the [fix for moves into a restored pool](bug-move-into-a-restored-pool.md), on real processes.

**How it shows.** All drives and SSDs of a decommission's target are restored from a copy that is 25 s old. `status` is healthy while 280 of 2,500 versions get 404, and the run moves more into the copy,
which the originals then lack. A copy with an expiration rule that was deleted since also deleted remote objects.

**Cause.** The control log is on the restored drives, so its mark is as old as the set. The mark also stands still while the control group is down, so a copy from that time passes too, and its originals are then refused. An intact source keeps no mark of its target.

**Fix.** From format version 4, the voters of one set in each other pool keep a set's mark on their drives. A starting voter compares its log with those marks and the control group's,
and is confirmed only once every pool has answered, or beside a confirmed voter. No mark follows an unconfirmed set that has taken no key write, so the originals need no override.

| Option | Why not |
|---|---|
| A source logs its target's mark with each removal | It covers neither lifecycle rules nor a pool at rest, and a source needs a leader to answer. |
| The control leader reports a rollback when it restores its state from a node | That happens only if the map or the settings changed after the copy. |
| The marks in the witnesses' logs | Each entry would advance the witness's own mark, so two pools would never become idle. |

**Cost.** One call for each witnessed set, and at most two syncs, on each voter every 10 s. A silent pool delays a cold start by 1 s. After a cold start, moves, lifecycle actions and
restores from a tier wait while a witness set has no quorum. Clients' requests do not wait.

**Limits.** A restore of all pools is a consistent earlier cluster, which nothing in it can tell from a power loss at that time. The same holds until an intact pool or control quorum is up.
If the copy takes a write before then, the marks follow it, and the originals need an override. A [witness without marks](bug-witness-without-marks.md) confirms a copy too.

**Tests.** `TestTargetThatIsRestoredWithTheControlVotersStops`, `TestTargetThatWasCopiedDuringAControlOutageStops`, `TestPoolThatIsRestoredWithTheControlVotersDeletesNoRemoteObject`,
`TestIntactPoolDependsOnAnotherPoolOnlyAfterAColdStart`.

**Since then,** a set that starts cold [waits for its witnesses before it serves](../cold-start-witnesses.md). That entry names the present tests.
