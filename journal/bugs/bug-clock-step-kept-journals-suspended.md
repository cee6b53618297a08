# A clock that was set back kept the journals suspended

**Found by** a model stepping the clocks of real processes.

**How it showed.** The SSDs had been full for 3 s. The clocks were then set back by 10 minutes, and PUTs failed as soon as one node was down.

**Cause.** The end of a 5 s penalty was stored as a Unix time. With every journal suspended, a writer tried all members once, including the one that was down.

**Fix.** The three such times of the extent clients keep their monotonic reading. A writer whose journals are all suspended leaves out the unresponsive members.

**Cost.** One allocation for each penalty.

**Test.** `TestSuspendedJournalsAreTriedWithoutAnUnresponsiveMember`. A Go test cannot step the clock, so `TestExtentClientsStoreNoUnixTime` checks the source.
