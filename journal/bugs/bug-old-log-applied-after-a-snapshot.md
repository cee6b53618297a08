# A restarted replica applied the rest of its old log on top of a snapshot

**Found by** a model looking for the mistake of the [fenced replica](bug-fenced-replica-applies-log-twice.md) elsewhere, on real processes.

**Symptom.** One node restarted slowly, after its leader had truncated the log. Once it led, of 50 keys that were overwritten meanwhile 11 returned their old body and 39 got 500. Every release has the defect.

**Cause.** A replica replays its unflushed log in batches of 16 MiB. If a snapshot was offered before the last batch, that batch was queued behind the restore, and nothing compared its indexes with the state machine's.

**Fix.** The applier skips every entry that the state machine already has, and stops the replica at a gap. No known history has one.

**Cost.** None. A replica that has already diverged is not repaired, and nothing compares the replicas. After it had led for two minutes, the objects that it lacked were unreadable for good, and emptying its SSD lost the writes that it had acknowledged.

**Test.** `TestReplicaAppliesNoEntryOfItsBacklogAfterASnapshot`. `TestReplicaStopsAtAnEntryThatDoesNotContinueItsStateMachine` injects a gap.
