# A leader whose reads blocked kept its set

**Found by** a model measuring [80 nodes](../scale.md): reads hung for 78 and 111 s.

**Cause.** What blocked is still unknown, and it has not recurred. By the code, a barrier's callback can wait for a read of the catalog's files or for a commit of its state.
A slow log write or apply made a leader hand over, but a blocked read did not, so every retry reached the same node.

**Fix.** A leader with a callback that has run for 3 to 6 s hands over, and declines a transfer until it has returned. A gateway repeats a read after 4 s and fails it after 13 s, so a retry reaches the next leader.

**Cost.** Two atomic additions for each run of up to 64 callbacks.

**Tests.** `TestLeaderWithABlockedReadHandsOverUntilItReturns` and `TestReadThatBlocksOnTheLeaderIsAnsweredByTheNext`. They inject the blocked callback, so they do not show the original cause.
`TestReadThatALiveLeaderNeverAnswersFailsInTime` required that read to fail. Its followers now decline the leadership, and its assertions are unchanged.
