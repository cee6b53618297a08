# A cold start waited for a full replica that had the best log

**Found by** a model reviewing [deletions](../replica-deletion.md).

**Symptom.** After a power loss, the former leader had the longest log and no space to reopen in. Its set served nothing until space was freed, although the other voters ran.

**Cause.** They cannot go on without that log's tail, because one rolled-back voter may have acknowledged it. Only a running leader could send it.

**Fix.** A stopped replica serves the tail from its files, which it does not write. A recovering voter appends it if its own log is a prefix, and raises its term to the tail's.
The cold start then runs as if that voter had stored those entries before the power loss. Nothing is replaced, acknowledged or committed by the copy, and it happens only in a cold start that would otherwise wait.
`models/recovery` allows the copy at any time and from any log that has existed, and finds no violation in 18.5 million states.

**Cost.** One more request between nodes. An earlier release refuses it, and the set waits as before. A stopped replica keeps the index of its log in memory.

**Tests.** `TestColdStartProceedsWhileTheBestLogIsOnAFullFilesystem`, `TestColdStartKeepsAcknowledgedEntriesThatOnlyAStoppedReplicaHas`, `TestStoppedReplicaServesOnlyATailThatContinuesTheCallersLog`
and `TestLateTailOfAStoppedReplicaChangesNoLog`. 24 of the first 40 seeds of `TestRollbackAfterFullReplicas` made such a copy, and all 40 passed.
`TestStoppedReplicaIsNeitherOutvotedNorOverridden` and `TestRolledBackVoterWaitsForAFullOne` required the wait in this state. They keep every assertion, with an unreadable and a truncated tail.
Their former histories must now keep every write and serve, the second in `TestRolledBackVoterCopiesTheWritesOfAFullOne`.

**Still open.** The set waits for space if no running voter's log is a prefix of what the stopped log retains, or if the tail changes the membership. The first needs a snapshot of a database that cannot open,
or the removal of entries without a leader. The second needs the commit index too, or a voter could campaign two memberships behind. Neither was built.

**Expected failure:** `TestKnownIssueColdStartWaitsForAStoppedLogThatCannotBeCopied`.
