# One bad sector in the table of synced prefixes failed its drive

**Found by** a model reading the drive store.

**How it showed.** With a block of `synced/D` unreadable, the next append or repair of one of its 128 extents took the drive out of service. This was shown on the test filesystem,
which had let any write heal a bad block. It now fails a partial write, like a page cache, which must read the block first.

**Cause.** A slot is a buffered write of 32 bytes, and every device error in a write fails the drive.

**Fix.** If the slot's block is unreadable, the whole block is written and synced. Its other prefixes are empty, as they already read, and repair checks their shards.

**Cost.** One cached read for each update of a slot.

**Test.** `TestBadSectorInTheTableOfSyncedPrefixesIsRewritten`.
