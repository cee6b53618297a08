# A closing replica started Raft from entries that it had not written

**Symptom.** On its first broad run, the new assertion "cannot apply indexes" fired in 4 of 300 simulation seeds. In none was it followed by the line "replica stopped", so each replica was closing already.

**Cause.** `restartRaft` waits until its change is written. If the replica stopped meanwhile, that wait returned, and the loop went on with a new Raft instance over a log that was not durable.
The applier refuses every task after a stop, and no message was accepted, so we found no way in which that lost or applied anything.

**Fix.** The wait ends the loop. `TestRestartOfRaftEndsTheLoopIfItsWriteFails` failed before. Three of the seeds were repeated and pass with the fix, but it changes their schedules, so that proves nothing.
