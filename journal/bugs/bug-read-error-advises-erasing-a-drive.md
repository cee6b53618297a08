# A read error at the start advised erasing the drive

**Found by** a model reading the opening of a drive.

**How it showed.** With EIO on `drive.id` and its copy, the error ended in "erase the drive to have it rebuilt". A loose cable or a failed controller gives that on intact drives.

**Cause.** An unreadable identity was reported like one that fails its checksum.

**Fix.** That advice needs `drive.id` to be read and corrupt, and its copy corrupt or absent. Otherwise the error says that the data may be intact.
A node with no working drive still exits, and one with others still retries the drive every 3 s. **Cost.** None.

**Test.** `TestUnreadableIdentityIsNoReasonToEraseTheDrive`.
