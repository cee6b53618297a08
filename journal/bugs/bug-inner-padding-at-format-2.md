# At format version 2, a range could read padding in an inner frame

**Found by** a model reviewing [the earlier fix](../padding-as-data.md); reproduced in process.

**How it showed.** A range across the point at which a repair had cut a stripe, with stale frames behind it, was served with zeros.

**Cause.** At that version the drives do not check the stripe's fill, and the reader checked only the first and the last frame of a piece.

**Fix.** It checks every frame that ends in a zero byte.

**Cost.** Only at format version 2: one more disk read for about one frame in 256 of random data, and a second read of data that is all zeros.
`TestReadCostsAtMostTwoDiskReadsAndKForALostCell` ran at the old version and counted 4 reads. It now runs at version 3, with the same limit of 2.

**Test.** `TestPaddingBeforeStaleFramesIsNeverReadAsData/inner_frame`.
