# The spare of a hung drive takes no vote until its node restarts

**Found by** a model testing frozen filesystems. **Open.**

After `drive replace` onto a spare of the same node, neither the control replica nor the set moves while the old drive hangs. A node runs one replica of a group and
one drive of a set, and cannot close those whose I/O does not return. Starting a second control replica alone would not spare the restart, which the set needs too.

`docs/repair.md` and the remedy of `drive_hung` name the restart, and `status` shows the spare as catching up until then. In a cluster of six, the control vote moved to an idle node by itself.

**Test.** `TestSpareReplacesAHungDriveOfItsNodeAfterARestart` in `internal/node` restarts the node with the old drive still frozen.
`TestKnownIssueSpareOfAHungDriveTakesNoControlVote` is expected to fail: without the restart, the loss of a second node of three stops the control group.
