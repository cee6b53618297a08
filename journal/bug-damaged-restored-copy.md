# A damaged restored copy made an intact tiered version unreadable and unmovable

**Found by** a model testing the runbook's procedure for a failed run.

**How it showed.** With more than m shards of a restored copy missing, GET got 500 and every decommission failed, although the tier had the object. The runbook's remedy, a delete, would have removed that too.

**Cause.** Reads and the walk took any local body for the only one.

**Fix.** A read that has failed twice at the copy continues from the tier. The walk imports such a version without its copy, at the revision of the seal epoch and position 0,
and the usual receipt then covers the source's record. No format changes.

**Limit.** A revision that the owner has made since the seal wins, and still claims the copy. That version stays on its source, readable, until the copy expires.
Accepting a receipt without the body would leave a version that no set counts. The walk would have to end the copy in the owner's revision, with a write that no import can express. That was not tried.

**Tests.** `TestDamagedRestoredCopyIsReadFromItsTier`, `TestVersionMovesWithoutItsDamagedRestoredCopy`.
`TestKnownIssueRevisedVersionWithADamagedRestoredCopyStaysOnItsSource` shows the limit, and is expected to fail.
