# Ruled out: an SSD that hangs in the write of the mirrored commit mark

**Suspected by** a model reading the fix for [restored drives](../bugs/bug-bodies-written-to-restored-drives.md): that write has no timeout.

**Finding.** It blocks only the goroutine that stores this drive's marks, which stores none anyway while the SSD is hung. The mark on the hard disk is written first, so the mirror is never the newer one.
The replica's reopening waits for that goroutine, but needs the SSD too.

**Test.** `TestSSDThatHangsInTheWriteOfTheMirroredMarkBlocksNothingElse` freezes the leader's SSD, or a follower's, in that write. `status` names the hang and the set serves. After the thaw, the cluster is healthy and the mark advances.
