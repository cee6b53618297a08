# Repair could not finish a long tail of small bodies in a wide set

**Found by** a model testing stored bodies, on real processes.

**How it showed.** An 18+6 set had 70 MB of small bodies staged in one extent when all nodes were killed. Every repair then failed with "payload of 36509092 bytes exceeds the limit", and the set stayed degraded.

**Cause.** Repair read windows of 2 MB for each data shard. One journal can have plain copies of a whole window, and returns them in one reply.

**Fix.** While a journal has pieces of the extent, a window has at most 12 MiB or one stripe. Only bodies that are erasure-coded over the journals have longer stripes.

**Cost.** Such a repair writes in smaller transfers: about 1 MB for each drive with 12+4.

**Test.** `TestLongTailOfSmallBodiesInAWideSetIsReadAndRepaired`.
