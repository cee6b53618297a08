# A damaged restored copy made an intact tiered version unreadable and unmovable

**Found by** a model testing the runbook's procedure for a failed run.

**How it showed.** With more than m shards of a restored copy missing, GET got 500 and every decommission failed, although the tier had the object. The runbook's remedy, a delete, would have removed that too.

**Cause.** Reads and the walk took any local body for the only one.

**Fix.** A read that has failed twice at the copy continues from the tier.

**Open.** The version stays on its source until the copy expires. A first fix imported it without the copy, at the revision of the seal's epoch. A model trying to break it showed a loss:
after a stop and a second start, that revision outranked locks, tags and transitions that the other set had made. It was undone.
The successor of the source's own revision passed those scripts, but by reading it can still replace a newer revision after an override of the source.

**Tests.** `TestDamagedRestoredCopyIsReadFromItsTier`, `TestWalkKeepsALaterRevisionOfAVersionWithADamagedRestoredCopy`.
`TestKnownIssueVersionWithADamagedRestoredCopyStaysOnItsSource` is expected to fail.
