# Another set deleted the remote object that an override should keep

**Found by** a model reading the task runner.

**How it showed.** In process, a set with kept extents had an unfinished transition. A run moved its intent, and the target deleted the remote object.
The same happened to an intent on a source whose owner had lost entries. The lost entries may have committed the transition and freed the local body, so that object may be the only copy.

**Cause.** Each leader looked only at its own kept extents before it abandoned an intent.

**Fix.** It first asks every live set whether it has lost entries. An intent whose version already names its object is now removed; it was abandoned without effect every second.

A restored pending delete is harmless: the entry that queued it removed the only pointer, and names are never reused.

**Cost.** The objects of interrupted uploads stay while any set is unavailable or keeps extents. A leader of c2996e1 does not know the query, and counts as having lost nothing.

**Tests.** `TestIntentKeepsItsRemoteObjectAfterAMoveFromASetThatLostEntries`, `TestIntentOnASourceKeepsItsRemoteObjectIfItsOwnerLostEntries`, `TestIntentOfACommittedTransitionEndsWithoutADelete`.
