package fault

// DriveFull means that a drive has reached its reserve of bytes or inodes, and takes no new bodies.
const DriveFull Kind = "drive_full"
