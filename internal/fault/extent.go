package fault

// DriveFull means that a drive has reached its reserve of bytes or inodes, and takes no new bodies.
const DriveFull Kind = "drive_full"

// StagingFull means that the SSD on which a drive stages new bodies has reached its reserve.
const StagingFull Kind = "staging_full"

// StagingBlocked means that a set has refused new bodies for seconds, because too few of its journals take them.
const StagingBlocked Kind = "staging_blocked"

// StagingFailed means that the last write to the SSD on which a drive stages new bodies failed.
const StagingFailed Kind = "staging_failed"

// StagingAdvised means that a node has hard disks and no SSD on which to stage new bodies.
const StagingAdvised Kind = "staging_advised"

// ExtentsRetained means that a set keeps the files of extents which its catalog may have lost.
const ExtentsRetained Kind = "extents_kept"
