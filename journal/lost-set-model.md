# A model of restoring and abandoning a set

A set's SSDs hold its only catalog. The ways out are a restore from an archive on the set's hard disks, which loses the last minutes, and abandoning the set. [Restoring](catalog-archive.md) and [abandoning](abandon.md) follow it.
`models/lostset` explores both for one version on three sets, with two handoffs in any direction, compaction, a tag, a transition, a delete and the remote tier's tasks in the lost interval: 781,249 states in four runs.
Each of nine rules has a counterexample when it alone is disabled.

The first version let extents be dropped at any later time and had every feature in one run. It reached 2.7 million states for one victim and did not finish for the other. Dropping at once is the worst case, so the model now does only that.

| Rule | Shortest counterexample without it |
|---|---|
| An extent stays while the archive references it | delete, restore: the version returns without a body |
| A remote delete runs only once its task is archived | the same for a tiered version |
| A receipt attests only archived state | import, remove, restore of the owner: the version is gone |
| A source reports that it is empty only once that is archived, with its seal | its records return in a set that nobody lists |
| A restored set takes its last handoff from the control group's log | two owners |
| Sources fence an abandoned set's receipts | a late removal deletes the last copy |
| The new owner's sources come from the sets' reports | a set that is lost between the seal and its acquisition never had the list |

## Two rules that the design lacked

**A pending delete moves only once its source has archived it.** The design let copying go on before the archive, because only removals destroy. But a set deletes a tiered version, and then hands the slot off. The task moves, the new
owner archives and runs it, and the source is restored: the version returns, and its remote object is gone. Making the walk wait until the source's seal is archived covers this too, and is simpler.

**A remote delete first checks that no live version points to its object.** A set commits a transition and hands off, and the new owner tags the version, which copies the tier pointer. The restore then revives the intent, whose abandonment
deletes the only body. Overrides already need a similar check for intents.

## A rule that proved unnecessary

The design quarantines each sealed range of a restored set whose owner no longer lists it. If a source is dropped only after it has archived that it is empty, no such range has records, and the model is safe without the quarantine.
It is still needed if a restore may fall back to an older checkpoint than the last.

## Not modelled

Versions that were created in the lost interval, and so the list of what is lost. Reused sequences and extent IDs, locks, settings, a run's account and a second failure. A restored source also rolls back what it had sealed, which
the receipt bounds of [concurrent source reads](source-reads.md) do not expect; that needs a look when this is built.
