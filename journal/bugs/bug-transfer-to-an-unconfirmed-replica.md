# A leader that had to leave could choose an unconfirmed successor

**Found by** a model reading the [fix for restored pools](bug-move-into-a-restored-pool.md), and reproduced with a test.

**Symptom.** After a graceful stop or the removal of its vote, a leader handed over to a replica that the control group had not confirmed, although a confirmed one was ready.
Such a leader runs no walk and no lifecycle action until the control group answers.

**Cause.** Only the transfer to the preferred leader checked, with a poll of its own.

**Fix.** Heartbeat responses say that a log is unconfirmed, which replaces that poll. A leader that must leave prefers a confirmed successor. A confirmed one that can continue hands over to no other, unless its filesystem is full.
Earlier releases ignore the value. An unconfirmed replica can still win an election, because clients must not wait for the control group.

**Tests.** `TestLeaderThatMustLeavePrefersAConfirmedSuccessor`, `TestLeaderResignsToAnUnconfirmedReplicaIfNoOtherRuns`.

**Since then,** a set that starts cold [waits for its witnesses before it serves](../cold-start-witnesses.md). That entry names the present tests.
