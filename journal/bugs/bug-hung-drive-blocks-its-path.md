# Open: an empty drive at the path of a hung one is not adopted

**Found by** freezing the ext4 of a set's leader on real processes, and mounting an empty filesystem over it. No request failed or took over 0.2 s. But the drive stayed `failed` for the 150 s of the test,
and `status` had changed from "restart the node" to "mount an empty drive at the same path".

**Cause,** by reading. One goroutine for each path serves the drive and then opens its successor. It never returns from detaching a drive whose operations do not return.
A spare has another path, and so a goroutine of its own, which abandons the old attachment.

**Not fixed.** The path would need a new `localDrive`, because the old goroutine clears that one's attachment and replica whenever it resumes. That was not tried.

**Test.** `TestKnownIssueEmptyDriveAtThePathOfAHungOneWaitsForIt`, an expected failure.
