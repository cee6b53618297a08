# Review of the storage packages

A model that had not written them read `record`, `catalog`, `migration`, `throttle`, `extent`, `repair` and
`replica` against `docs/architecture.md` and the five promises.

## Defects

| Defect | Cause | Fix | Test |
|---|---|---|---|
| **A listing omitted a common prefix during a move** | A source returns one row per prefix. If that row's slot was released before the owner was read, the row was discarded, and the source's other keys under the prefix with it. | The row stays, and the prefix is decided by further reads (found twice; the fix is 5fbd9de). | `TestListingKeepsACommonPrefixWhoseFirstKeyIsReleasedMeanwhile` |
| **Replicas diverged**: one applied a conditional delete, another refused it | Apply added a gap after stepping over 32 deleted Pebble keys, a count that depends on local compactions. With 16 gaps, the new one evicted a gap that the proposal relied on. | With sources, apply uses only the proposal's gaps. | `TestResultOfAWriteDoesNotDependOnCompaction` |
| A listing with the delimiter and marker `\xff` panicked | `getPrefixEnd` assumed a database key; one caller passed a client's prefix. | It returns nil. | `TestListingAfterTheHighestCommonPrefixIsEmpty` |
| After a reversed decommission, versions deleted meanwhile kept their space until the next run | Their tombstones were on the source and their bodies at the owner; only the opposite case was reclaimed. | Sealed tombstones move to the owner while no run is active. | `TestDeletesMadeBeforeAReversalFreeTheOwnerWhileNoRunIsActive` |
| One Remove could scan a whole partition inside apply, with client writes behind it | A span holds the records of all slots of its partition: 1,024 times a one-slot unit's, or all of them when a second run retries a few versions. | Apply gives up after 32,768 other records, and the worker sends the keys. | `TestRemoveScansABoundedNumberOfOtherRecords` |
| Compaction and widening slowed with the version count | Every 128 MiB rewritten scanned a partition, which has 33 million records at 2.1 billion versions. Only records of the extent's own slots counted toward the pacing. | One scan prepares all pending rewrites of its partition, up to 131,072 keys. | `TestOneScanPreparesTheRewritesThatFitTheKeyLimit` |

The first four tests failed before their fixes. The last two defects were found by arithmetic and were not
measured at scale; their tests check the new bounds.

A wrong guess: the purge's overlapping range deletes looked quadratic. Over 400 commands, one took 0.4 ms at first
and 2 ms at the end, and a memtable flush resets that. It was left alone.

## Not fixed

The [final review](review-final.md) fixed the third.

- With bodies of about 1 KiB, 131,072 keys are only one rewrite, so each 128 MiB still costs a partition scan.
- The walk scans a partition once for each unit in it, and again to release the unit.
- A record that fails its own digest can be neither moved nor deleted, since its Object Lock state is unknown.
  Its pool cannot be retired.
- While the newest versions of a very long history have moved, a read of the latest steps over their Pebble
  tombstones on the source until a compaction.
