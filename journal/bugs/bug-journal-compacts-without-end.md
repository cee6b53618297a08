# A staging journal compacted the same segment without end

**Found by** the simulation of a power loss with full journals. On commit ab0703c6, seeds 21 and 125 wrote to a simulated SSD until the machine's memory ran out. The code is older; a change of timing had exposed it.

**Cause.** A journal accepts a piece that it already has, and the new copy replaces the old one in its index. A compaction copied every entry whose piece the index located in that segment, and so all copies of it.
The new segment was then as large and as sparse as the old one, and was compacted next. Appends still succeeded between compactions, but the SSD was written at full speed until those pieces were released.

**Fix.** A compaction copies only the last intact copy of each piece, which is the one that the index serves.

Our first fix kept the first copy. The model that read it pointed out that two copies can differ, if the first was released before the second arrived. That needs an extent ID that a catalog has assigned twice.
It also left a lead: in that case a recovery may pick either copy.

**Tests.** `TestCompactionWritesARepeatedPieceOnce`, and `TestCompactionKeepsTheLastCopyOfAPiece`, which the first fix fails.
