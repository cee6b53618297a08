# A replica dropped what only it had

**Found by** models, on real processes. Two rows were documented limits, and four came from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A synchronized replica lost its new null version. | Two nodes ran one quarantine, and the late one deleted "null" by its ID. | Opcode 253 deletes the sequence that was copied. | `TestLateQuarantineSparesTheNextNullVersion` |
| The replica had no version of a key that the primary always had. | The delete of a replaced version overtook its successor. | A delete first sends the key's latest version, if the replica may lack it. | `TestDeleteWaitsForTheVersionThatReplacesItsOwn`, `SendSuccessorsFirst` in the model |
| A former primary's tags, legal holds and governance locks were overwritten. A retained version that the new primary deleted blocked the scan. | Only missing versions were quarantined, and a pending delete excused any. | Such a version is copied first, by the scan or before the first message for its key. | `TestFormerPrimaryQuarantinesTheTagsAndLocksThatItLoses` |
| A scan discarded a partly readable body that the primary lacked too. | The replica marked its list unasked. | The primary first reads its own body. A quarantine keeps the readable ranges. | `TestBodyThatARestoreHasLostIsNamedAndDroppedOnlyForAnIntactOne`, `TestQuarantineKeepsTheReadableRangesOfADamagedBody` |
| `compare` called sites equal after `accept-loss` at the primary, a restore or the loss of a remote object. `repair` skipped the last. | It ignored the primary's lost bodies, and both lists of losses. | It tests the listed versions at both sites. A scan replaces a lost remote object. | the same, and `TestLostRemoteObjectIsNamedAndReplaced` |
| One lost remote object of a version that only the former primary had stopped the scan for good. | A quarantine salvaged only local bodies. | It keeps the record and the readable ranges of a tiered one too. A denied or archived object still waits, and so does a missing one until a scrub has listed it: the model that read this noted that one 404 is too little for an irreversible step. | `TestLostRemoteObjectOfAFormerPrimaryDoesNotStopTheScan` |
| A repaired replica served an older version as current. | A version whose body the primary had lost stayed out of order. | It moves up with the replica's own body. | `TestBodyThatThePrimaryHasLostIsNamedAndKeepsItsPosition` |
| A replica whose clock was behind acknowledged a retention and dropped it. | Its own compliance retention had not ended yet. | It refuses the message if that ends within an hour. | `TestReplicaRefusesARetentionUntilItsOwnClockAllowsIt` |
| A legal hold passed a full backlog. | The limit was derived from events, and a hold has none. | It is refused. In tests, `assertChangeLogged` checks each key write, and a table lists the opcodes. | `TestFullBacklogRefusesWritesUntilTheConfigurationIsDeleted` |
| A replica's node that had missed a rotation used the old key. | A message took its settings' revision after its body. | It selects the key again when it commits. | `TestReplicaNodeThatMissesARotationStoresNoBodyUnderTheOldKey` |

**Cost.** Each exchange with deletes reads the key's pending changes, and can take one more round trip. A delete waits while a newer version of its key cannot be sent.
During the scan after a forced promotion, the first change of an older version compares its key. A version that both sites have ever retagged is copied although nothing of it may be lost.
A comparison reads one byte of each range of each listed version. It and a scan wait until a restored set has its list.

**Not fixed.** A former primary's unreplicated deletes are still undone, and [now listed](bug-forced-promotion-undoes-deletes.md). Nothing compares by itself after a loss, because only an operator knows which site is right,
so `synchronized` still describes the backlog alone. Damage that no list has stays unseen until a read or a move.

Another model read the change. It found that a denied or archived remote object would have been dropped, that a copy without a body counted as a copy, and a loop without a bound.
