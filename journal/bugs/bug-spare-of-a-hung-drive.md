# The spare of a hung drive does not join its set until its node restarts

**Found by** a model testing frozen filesystems. **Open.** The [control vote](bug-spare-of-a-hung-drive-takes-no-control-vote.md) does move.

After `drive replace` onto a spare of the same node, the set does not move while the old drive hangs. A node runs one drive of a set, and cannot close one whose I/O does not return.

**Considered, not built.** The spare could attach without waiting. But the shard server, the catalog server and the replies to polls know a drive only by its set.
An old drive that resumes in the middle of its attachment or detachment would then replace or detach the spare, and could take its writes.

`docs/repair.md` and the remedy of `drive_hung` name the restart, and `status` shows the spare as catching up until then.

**Test.** `TestSpareReplacesAHungDriveOfItsNodeAfterARestart` in `internal/node` restarts the node with the old drive still frozen.
`TestKnownIssueSpareOfAHungDriveDoesNotJoinItsSet` is expected to fail.
