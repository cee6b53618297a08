# A crash during the replacement of an absent voter kept a set from starting

**Found by** a model testing power losses on real processes; [the design](../even-voters.md) had predicted a smaller window.

**How it showed.** Two voters of a 6+2 set were down. The others crashed just after the leader had logged a learner, and waited for the absent two for good.

**Cause.** Any logged membership made a restarted voter of an even group ask for one more answer, which m absent voters rule out.

**Fix.** An entry that keeps the voters changes no quorum, and no longer counts. While a promotion is logged, the learner gives the further answer, unless its log is ahead of every voter's.

**Limit.** If that learner's log is ahead, or no running voter has applied its addition, the set still waits for an absent voter. The first needs the old leader to be absent, or to have lost an unsynced write.

**Model.** `MembershipModel` now has promotions, and sorts interchangeable replicas, so that `-full` searches the change from four to five voters: 1,897,388 states, all safe. It loses a write if the learner's log is not compared.
The change from five to four, whose rule is unchanged, was stopped at 10 GB without a counterexample.
Another model read the change, and confirmed the argument about the quorums.

**Test.** `TestEvenGroupStartsWithAnAbsentVoterDuringItsReplacement`.
