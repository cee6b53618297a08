# Format 6

Commit 86652148 is released at format 5, and many bug fixes since change what nodes store, send or apply. They all belong to format 6.
[The table in the formats' page](../docs/internals/formats/versions.md#until-cluster-upgrade) lists what waits for `cluster upgrade`.

| Decision | Why |
|---|---|
| New fixtures were written with the build of 86652148, before any change: at rest, killed in mid-move, and at two sites. They are named `format-5-86652148`. | The earlier ones of format 5 predate its last opcode. They stay, because a fixture is never rewritten. |
| The rolling upgrade is tested from 86652148, and still from f5cd6ea. | `OldestActiveFormatVersion` stays 4. Raising it would delete the wire protocol of format 4 from the same files that the fixes changed, and would cost its users a stop of the whole cluster, for no fixed bug. |
| Format 6 has no fixtures yet. | It is unreleased, and further fixes will add to it. They must be written with the last build. |

## What went wrong

- A drive's continuity marker was written when the drive opened, before the node had refused a rolling upgrade from format 3. `test/upgrade` found it, because such a node must leave its drives unchanged.
  The marker is now written when the drive is attached to its set.
- The [sets' offsets](bugs/bug-sets-share-version-ids.md) gave a test's "later owner with a shorter log" the higher position, so a mutation went uncaught. That test now runs at format 5 too.
- The request fence made the mutation "set accepts a revoked key" harmless in its scenario, which also changes a tier's URL. The mutation now disables the fence too.
- The mutation "unread removal deletes a range with other records" failed each of about 50 seeds, but as a run that never ends, so the audit never named the loss. In 86652148, seed 2 happened to show a wrong read first.
  A run that times out without traffic is now followed by an audit, and seed 3 shows the loss. No second model has read these two changes.
