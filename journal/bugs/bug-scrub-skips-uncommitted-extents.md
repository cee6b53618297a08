# A scrub skipped the extent of an upload that had not committed

**Found by** a model testing stored bodies.

**How it showed.** A frame of an upload was corrupted before its commit. A scrub found no damage, and the version then had a corrupt shard until the next one.

**Cause.** The scrub took every extent without a record for garbage.

**Fix.** It checks each drive's synced prefix of an open extent. Damage is queued, the drive counts as incomplete, and the repair follows when the extent is closed.
The scrub does not wait for that, because a client sets the length of an upload. So it counts such a shard as corrupt, and not as repaired.

**Cost.** Those reads. Frames that are not synced yet are left to the next scrub, like those written after it.

**Tests.** `TestScrubFindsDamageInTheExtentOfAnUncommittedUpload`, `TestScrubDoesNotCountUnsyncedBytesAsDamage`.
