# A restore carried old voters, or old state, into an override's generation

**Found by** a model testing the operator's tools, on real processes. It found the late restore by reading; that was reproduced in process.

**How it showed.** An emptied replica fetched a snapshot, the leader died in the transfer, and the operator fenced it. The replica stayed "catching up", and
another voter that restarted demanded an override beside a working leader. If the restore instead finished after the override, the replica took the old state for the new generation's.

**Cause.** `prepareRestore` adopts the snapshot's membership while the log is empty. `observeGeneration` discarded only replicas with a log, and gave the others' membership
the new generation. Its high version then outranked the real one in every poll. And nothing cancelled a restore when the log was discarded.

**Fix.** A replica that knows voters rejoins, with or without a log. `discardLog` clears the stored position of the restore, and a restore is installed only while that position is set.

**Cost.** Such a replica takes a new ID and fetches another snapshot. No format changes.

**Tests.** `TestInterruptedRestoreLeavesNoVotersInTheNextGeneration` and `TestRestoreOfAnEarlierGenerationIsNotInstalled`.
