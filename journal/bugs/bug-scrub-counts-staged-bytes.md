# A scrub reported bad shards although nothing was damaged

**Found by** a model testing real processes: after a node was killed, a scrub showed 19 bad shards on intact drives.

**Cause.** The dead writer's extents were closed, and their last stripes were still only in the journals.

**Fix.** The scrub lets the first repair of such an extent write those stripes, and then checks it. That costs one status call to each drive for each extent.

**Test.** `TestScrubDoesNotCountAStagedTailAsDamage`.
