# One bad sector counted as the loss of a whole transfer

**Found by** a model testing device errors, on ext4 and XFS over a device with failing sectors.

**How it showed.** On 2+1, two drives each had one unreadable sector, in different stripes. The GET got 500, and the scrub called the extent unrecoverable.

**Cause.** A direct read of about 1 MB fails as a whole. The drive returned nothing from that transfer on, so the decoder lacked hundreds of intact frames. The journal read its segments in the same way.

**Fix.** After a device error, reads for a client or a decoder, and those of the journal, continue block by block (`drive.ReadPastBadBlocks`). Verification and the scrub still stop at the error.

**Cost.** Only on a failing disk. Consecutive failures double the step, so a dead region takes few attempts, and up to as many intact blocks after it are skipped.

**Tests.** `TestBadSectorsInDifferentStripesLoseNothing`, `TestBadSectorLosesOnlyItsOwnPieces`.
