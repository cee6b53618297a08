# `import status` omitted the updates and deletions of an interrupted step

**Found by** a model that killed nodes during an import.

**How it showed.** `updated_versions`, `deleted_versions` and `changed_versions` were too low after a crash or an `import stop`.

**Cause.** The counts travelled in the step's reply, and the repeated step found nothing to change.

**Fix.** From format version 4, a step names each change to the coordinator, and makes it only once a checkpoint lists it as pending. It then reports the outcome,
and one checkpoint both counts the change and drops it from the list. The repetition of an interrupted step reads from the catalog which pending changes were made.
For a stopped pass, `import status` does. A step that the coordinator has given up can begin no further change.

| Rejected by reading | Why |
|---|---|
| Log each step's counts before it runs | Each step with a change runs twice, and the counts are wrong if the source changes in between. |
| Count in every set's catalog | It needs a new stored counter for each pass, which must follow a move. |

**Cost.** A batch of changes waits up to 50 ms for its checkpoint, so the control log takes up to 20 entries a second while a pass changes versions. At most 256 KiB of changes are in progress.
Copies are not affected. Before `cluster upgrade` the counts can still be too low.

**Follow-up.** [Two cases](bug-import-omits-a-pending-update.md) were still not counted.

**Tests.** `TestImportCountsTheDeletionsOfAnInterruptedStep`, `TestImportCountsEachChangeOnceAfterACrash`, `TestStoppedImportCountsTheChangesThatItMade`, `TestChangeOfAReplacedStepIsCountedOnce`.
