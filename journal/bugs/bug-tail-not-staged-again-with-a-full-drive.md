# With a full drive, repair did not stage a tail again

**Found by** a model testing stored bodies, on real processes.

**How it showed.** One drive of a 5+2 set was full, so a dead writer's tail stayed staged. One of its three SSDs was emptied, and 45 s later it still had two copies.
The loss of two nodes then made 5 to 12 of 20 versions unreadable. With more than m full drives, SSDs that were emptied in turn lost most of a long tail.

**Cause.** Only `repairWindow` staged pieces again. A full drive answers the fence with an empty file, so `appendSpan` took its spans; and after more than m failures the repair ended.

**Fix.** If any member fails after its fence, the repair ends with a pass over the whole tail, which also reads that member's journal.

**Cost.** Each such attempt reads the tail once more.

**Test.** `TestTailIsStagedAgainWhileDrivesAreFull`.
