# A restore moved an old log into a later generation

**Found by** a model reading `prepareRestore`; reproduced by calling it on a running replica. No loss was shown.

**Cause.** A replica adopted the snapshot's membership, and so its generation, before the transfer. If that was interrupted, its old log counted as one of the new generation, and no later poll discarded it.

**Fix.** A snapshot of a later generation has the effect of a poll from it: the replica discards its log, and then fetches the snapshot again.

**Cost.** One more offer, after a heartbeat.

**Test.** `TestSnapshotOfALaterGenerationDiscardsTheLog`.
