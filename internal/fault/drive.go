package fault

// DriveHung means that an operation on a drive does not return. The subject is the drive's path.
const DriveHung Kind = "drive_hung"
