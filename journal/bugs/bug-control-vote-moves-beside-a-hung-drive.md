# A healthy drive stayed "catching up" beside a hung one

**Found by** a model testing frozen filesystems.

**How it showed.** With three nodes of three drives, the drive of a control voter was frozen. `status` showed that node's second drive as catching up until the first returned.

**Cause.** No other node could take the control vote, so the leader gave it to the second drive. But a node runs one control replica, and that on the hung drive could not stop.

**Fix.** While a node's control replica runs on a hung drive, its other drives are no candidates. Once the node reports that replica as stopped, as after a restart, they are.
Reporting the second drive as up instead would have let `node check` count a vote that does not work.

**Test.** `TestHungControlVoterLeavesTheOtherDrivesOfItsNodeUp` in `internal/node`. [A spare](bug-spare-of-a-hung-drive.md) still needs the restart.
