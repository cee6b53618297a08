# A bad block of the synced table without a live extent was never rewritten

**Found by** a model testing bad sectors.

**How it showed.** The block stayed unreadable, and every listing showed the shards of the later blocks as empty.

**Cause.** A listing's read of the table ended at the bad block. Only an update of one of that block's slots replaced it, and none came.

**Fix.** A listing that meets a bad block replaces every unreadable block of that file with empty prefixes, and reads it again.

**Cost.** A listing can write. If the device refuses that write, the drive is taken out of service, as for any other.

**Test.** `TestListingReplacesBadBlocksOfTheSyncedTableAndKeepsTheOtherPrefixes`.
