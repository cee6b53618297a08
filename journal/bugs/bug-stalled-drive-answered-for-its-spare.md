# A stalled drive answered for the empty spare that replaced it

**Found by** a model testing stalled drives on real processes.

**How it showed.** Just after `drive replace`, an empty spare was `up` and `node check` called another node safe to stop. A second replacement was accepted without `--force`.

**Cause.** Requests name a set, not a drive. The old drive stays attached while its I/O stalls, so it answered the set leader's polls, and the control leader credited that report to the drive in its own map.

**Fix.** A poll carries the UUID of the expected drive, and another drive refuses it. The leader's status names the drives that it describes, and the control leader ignores it for any other.

**Cost.** A UUID in each poll. Nodes of earlier releases ignore both fields, so the fix is complete once all nodes run this one.

**Test.** `TestStalledDriveDoesNotAnswerForItsSuccessor`.
