# A spare lacks the control vote of a drive that hung at the start

**Found by** `TestReplacedDriveThatResumesLeavesItsSpareAlone`, which failed in 5 of 24 runs. **Fixed.**

**Cause.** That test freezes a drive at a step of its attachment, which raced with the opening of the control replica on the same drive. One goroutine opens, moves and abandons that replica, and it waits for the
opening without a timeout. So it never starts the spare's replica. The spare has its shards and its catalog vote, but counts as recovering.

**Fix.** That goroutine opens and deletes replicas in another one, and stops waiting once the drive is hung and replaced. One atomic decision lets either the late replica start or the loop give it up, so a node never has two.
The scrub of the control files and the copy of a moving replica still wait without a timeout.

**Test.** `TestSpareTakesTheControlVoteOfADriveThatHungAtTheStart`.
