# An override never finished if the learner with the best log took no part

**Found by** a model reviewing [the fix for learners](bug-override-ignores-learner.md); reproduced in process.

**How it showed.** The override was accepted, and the group stayed without a leader.

**Cause.** The voters leave the new generation to the learner. But the override went only to the nodes that the map names, and a control learner may have left the map.
A learner of the release with format version 3 accepts the override, but by its code never becomes the only voter.

**Fix.** The override also goes to each voter and learner that the logs name, and every node gets the view that the next control leader restores.
A report now says that its replica can continue as a learner. If the best one does not, the override is refused and names the node to upgrade. Ignoring that log would lose writes.

**Cost.** One more poll in that case, and one field in the report, which older releases ignore.

**Tests.** `TestOverrideReachesALearnerThatIsNoDesiredVoter`, `TestOverrideIsRefusedIfTheBestLogIsOnALearnerOfThePreviousRelease`.
