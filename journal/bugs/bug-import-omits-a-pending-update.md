# `import status` could still omit an interrupted change

**Found by** a model reading [the earlier fix](bug-import-omits-interrupted-counts.md). Both cases were shown in Go tests, not on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| The nodes crash after a pass has updated a version's tags, and the source then deletes that version. `updated_versions` is 0. | The repeated step read its pending changes only at its end, when it had deleted the record that shows the update. | It also reads the pending updates before it reconciles any key. |
| A change fails with an unknown outcome, and is applied later. It is not counted. | The step read the version at once and reported the change as omitted. Its next attempt found nothing to change. | Such a change stays pending until the step has finished its keys. |

**Cost.** One more read for each pending update of an interrupted step. The messages and what a pass changes are the same.

**Tests.** `TestImportCountsAnInterruptedUpdateOfAVersionThatItThenDeletes`, `TestChangeThatIsAppliedAfterItsRequestFailedIsCounted`.

**Limit.** A paused node's update can arrive between that first read and the deletion of its version. Only the deletion is then counted, as if the update had arrived after it.
