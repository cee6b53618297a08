# A spare lacks the control vote of a drive that hung at the start

**Found by** `TestReplacedDriveThatResumesLeavesItsSpareAlone`, which failed in 5 of 24 runs. **Open.**

**Cause.** That test freezes a drive at a step of its attachment, which raced with the opening of the control replica on the same drive. One goroutine opens, moves and abandons that replica, and it waits for the
opening without a timeout. So it never starts the spare's replica. The spare has its shards and its catalog vote, but counts as recovering.

**Not fixed.** The opening would have to run apart from that goroutine, and be abandoned as a running replica is, without two replicas of one node ever voting. The test of the attachment now lets the control replica open first,
and `TestKnownIssueSpareLacksTheControlVoteOfADriveThatHungAtTheStart` always freezes the opening.
