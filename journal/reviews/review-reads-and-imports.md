# Review of concurrent source reads and of imports that bypass the leader

A model that wrote none of the code reviewed the speed changes to `replica`, `catalog`, `migration`, `control`, `clustermap` and `node` up to `9779074`.
It looked for a lost or duplicated version, a stale read, a stall without end, and a break of the rolling upgrade from `c9eed71`.
It wrote the two fixes below itself, and they have had no second review.

## Findings

| Finding | Evidence | Fix |
|---|---|---|
| Any replica answered a sealed listing, but at format version 2 a gateway asks only the node that it takes for the leader, and names no seal epoch. A former leader that was cut off before the seal kept answering, so that gateway's listings failed until the partition ended. | `TestFormerLeaderWithoutTheSealDoesNotBlockListings` failed. | `b050b81` |
| A handoff that a forced recovery rebuilds named no format version. `models/sourceread` shows that a read can miss a version without that rule. It takes a recovery while the target's log is still at version 2. | A unit test of the handoff failed. The interleaving is shown only by the model. | `997badb` |

Not changed, and found by reading:

- Under a slow fixed rate, one batch is in flight for each target. A batch that keeps failing then holds its target, and a change of leader discards up to two minutes of copies for each.
- Old and new sources use separate coordinators, so a fixed rate can be exceeded up to twice during a rolling upgrade.

## Why the rest holds

| Hazard | Reason |
|---|---|
| A version moves between the reads of its owner and its source. | The code makes the model's comparisons: the position is sampled before the view, the removal history is loaded after it, and a released or regained slot has no bound. |
| A scan starts at a first key that is newer than its view. | That key and the bound of its removal are published as one value, so the owner is read again. |
| A lagging follower returns a deleted version. | An owner leaves a tombstone whenever the slot lists a source, whatever that source returned. Rows of unlisted sources are dropped. |
| A worker or a holder dies with a distributed payload. | A follower restores the whole entry, by the leader's digest, before Raft sees it. No log, snapshot or truncation depends on the cache, and a retransmission is complete. |
| Clients starve background entries, or a seal overtakes an import. | One follows a clients' entry, or starts a round 25 ms after the last. Fences are checked at apply. |
| An abbreviated receipt authorizes a wrong removal. | It stands only for equal bytes, and a digest binds those to what the worker sent. |
| Zeros follow the last frame of a segment. | They are written only beyond that frame, in whole blocks. Both releases end a segment at a zero length. |
| A slow leader is replaced. | Only the order of the voters changes, so no vote or replica is removed. The new layout applies only to new pools. |
| A relay loses a write's reply. | The gateway sees an unknown outcome, and resolves the request ID at the set. |

The model has one key. Bounds by key range, first keys and refilled pages are outside it, and rest on tests and on reading.

## Runs

- `TestRandomFaultsWithDistributedPayloads` is new: 200 seeds passed. So did 24 seeds of the simulation, at `997badb`.
- `test/upgrade` runs no released binary. A temporary variant ran `c9eed71` on six processes, through a decommission of 20,000 versions under traffic with listings:
  half of the nodes new, all new, the other half new, all rolled back, and then format version 3. Three runs, at three commits, had no client error and a clean audit.
- In one of them no version moved in the first 12 s, at a fixed 512 KiB/s and a load average above 100. The cause was not found.
  The next run started within 4 s, and then advanced in steps up to 8 s apart.

## Changed tests

- Listings and reads of a moved key expect fewer round trips, and the test of a deposed leader covers both formats and a released source. These are stricter.
- `catalogtest` clusters now run at the newest format, so most of their tests no longer cover version 2. The first finding was in that gap.
- `TestEveryNodeCopiesAPartOfAHugeBody` waits until the leader has no client, and `TestOldLayoutIsRewrittenOnHardDisksOnly` scrubs 10 times instead of 3. Their assertions are unchanged.
- The tests of slow leaders follow the shorter intervals: a set that is always slow changes its leader 6 times instead of 4.
