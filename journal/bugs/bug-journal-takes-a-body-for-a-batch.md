# Behind a bad first block, recovery took a body for a journal batch

**Found by** a model reading the staging journal.

**How it showed.** A segment's first block is unreadable, and its first body holds the image of a batch at a block boundary. After a restart the journal
served that image's pieces, under the extent and offset that the client had chosen, and dropped the segment's real batches.

**Cause.** Without the first header, [recovery](bug-journal-header-discards-segment.md) took the salt of the next block with a valid header, or else the unreadable header's own, which reads as all ones.

**Fix.** The salt's high half is the checksum of the segment's random name. A later header counts only if it has that half, or if the first entry confirms the other. Earlier releases read any salt.

**Ruled out.** The next header can also be from an earlier use of the file. It lies behind every current header, so it wins only if all of those are lost. Its pieces
are real ones that were released, and any restart may bring such pieces back from a spare file.

**Cost.** A segment that an earlier release wrote is still lost with its first block, as in that release. Its pieces have m other copies.

**Test.** `TestBodyIsNotTakenForABatchBehindABadFirstBlock`.
