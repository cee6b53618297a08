# Pairing and promotion undid each other

**Found by** models that delayed requests and cut links between two sites, on real processes, and by one that read `Configure`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| East was forced after west, with west down. When west returned, east's delete and legal hold were undone. | `--force` did nothing at a primary whose peer was unreachable. | It detaches, and takes the Unix time as its generation. | `TestLastForcedPromotionWins` |
| Two forced sites both took writes for good. | Equal generations waited for an operator. | The higher cluster ID takes the next generation. | `TestSimultaneousForcedPromotionsLeaveOnePrimary` |
| A late or revoked PutBucketReplication was refused, but had changed the other site. | The request went out before the only step that checks the client. | The primary logs the pairing first. Its coordinator finishes or undoes it. | `TestRevokedKeyAttachesNoReplica`, `TestInterruptedPairingFinishesByItself` |
| A late `attach` made an empty bucket read-only again, and a late `stop` stopped the primary. | Neither site remembered what had ended. | `ReplicationHistory` has the ended tokens and links, and counts the deletions. | `TestLatePairingChangesNothing`, `TestLateStopLeavesThePrimaryWritable`, `TestLateStepsOfEndedPromotionsChangeNothing`, `TestSecondSite` |
| A promotion that failed with the link left no primary. | Only the client could cancel or finish. | The replica logs its token first, and its coordinator does either. | `TestFailedPromotionLeavesAPrimaryOnceTheLinkWorks` |
| A PUT that raced the pairing was listed, and got 404 by its ID. | The sequence base changed after the check for emptiness. | The bucket stops its writes, checks again, and only then takes a base. | `TestWriteAndPairingExcludeEachOther` |
| After DeleteBucketReplication in a forced promotion, neither site could attach the other. | The generation was deleted with the state. | The deleted state is kept, and the site with the later promotion may attach. | `TestPromotedSitePairsAgainAfterADeletedConfiguration` |

**Counters cannot order forced promotions.** Adding 2 at a primary fixes the first row, but fails once west has been forced twice. A separate time field would need a format,
and a site of commit 86652148 would ignore it. So the generation is the time, and the command returns only when that second has passed.

**The model.** `RoleModel` has every command and request at both sites, late and repeated, and stale descriptions. With three commands it has 2.0 million states, and a counterexample for each of 13 rules.
Four commands did not fit 12 GB; 134,000 random walks with four found nothing. It found three faults in the first design: `--force` on an undecided pairing left one site paired,
a tie followed by a deletion could not be paired again, and a stale tie-break could reverse a later promotion.

**Cost.** A pairing takes two more changes of the settings, and a planned promotion one. A forced one without contact returns up to a second later, and depends on the clocks. At a primary it replaces the backlog by a scan.
Most of this needs format version 6 at both sites. Below it, an empty change checks the client before the pairing.

`TestTwoPromotedSitesWaitForTheOperator` asserted the second row, and now asserts that the later site wins. Another model read the code of this change, but not the model or the tests.
