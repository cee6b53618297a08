# A corrupt first header made a restart delete a journal segment

**Found by** a model testing corrupt files.

**How it showed.** One bit was flipped in the first batch header of each segment, on every holder. After a restart the segments were deleted, and 300 staged bodies were unreadable.

**Cause.** Only the first header supplied the salt of the checksums. Without it the segment had no entries, and was reclaimed.

**Fix.** Recovery corrects one wrong bit, or takes the salt that the first entry confirms, or that of the next header. It also decodes the entries behind any corrupt header.
A first header of zeros still means an empty segment: after a power loss, a later block can be a client's body that imitates a batch.

**Limit.** A segment with a single batch is lost if several bits of its salt are wrong. Its pieces have m other copies.

**Tests.** `TestCorruptBatchHeaderLosesNoPiece`, `TestBodyIsNotTakenForABatchIfTheFirstBlockWasNeverWritten`. `TestCompactionKeepsAnIntactPieceBehindACorruptHeader` now flips two bits, to keep its header unreadable.
