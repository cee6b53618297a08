# A damaged restored copy made an intact tiered version unreadable and unmovable

**Found by** a model testing the runbook's procedure for a failed run.

**How it showed.** With more than m shards of a restored copy missing, GET got 500 and every decommission failed, although the tier had the object. The runbook's remedy, a delete, would have removed that too.

**Cause.** Reads and the walk took any local body for the only one.

**Fix.** A read that has failed twice at the copy continues from the tier. The walk reads the parts that are lost from the tier, checks the whole body against
the CRC of its upload as usual, and moves the record unchanged. So the target gets an intact copy, and no revision is made.

**Cost.** One request to the tier for each such part. If the tier does not return it, the version fails that run as before. A copy that moves in segments (from 48 MiB) is completed
only from format version 4 on, because earlier workers refuse the request's new field. A copy whose frames are valid but whose CRC differs still fails the run.

**Rejected.** A first fix imported the version without the copy, at the revision of the seal's epoch. A model trying to break it showed a loss:
after a stop and a second start, that revision outranked locks, tags and transitions that the other set had made. It was undone.
The successor of the source's own revision passed those scripts, but by reading it can still replace a newer revision after an override of the source.
Expiring the copy early at the owner was not tried: a move would change what HEAD shows, and discard the readable parts even if the remote object is lost.

**Tests.** `TestDamagedRestoredCopyIsReadFromItsTier`, `TestWalkKeepsALaterRevisionOfAVersionWithADamagedRestoredCopy`.
`TestWalkCompletesDamagedRestoredCopiesFromTheirTier`, `TestVersionWhoseRestoredCopyHasNoShardsLeavesItsSource`, `TestDamagedRestoredCopyStaysIfItsRemoteObjectIsLostOrDiffers`.
