# The expiry of a restored copy freed the last copy of a version

**Found by** a model that tested on real processes. A tier lost the object of a restored version. `status` advised deleting that version, which GET still returned, and the copy's expiry then destroyed it.

**Cause.** The expiry trusted the tier, and the scrub ignored the restored copy.

**Fix.** An expiry has the same condition as a transition: the whole remote object has just matched the upload's CRC, at the URL that the owner's settings name. A lost or corrupt object is uploaded again from the copy, by the expiry or the scrub, and the scrub lists no version that it can read.
A check of the last byte would not do: after an upload that failed its read-back, the object has the right size.

The upload reuses the name, so no record changes. If the version is deleted meanwhile, the remote delete can precede the upload; an abandonment after each upload queues another in that case. A crash in just that interval leaks the object.
Making the version local again was the alternative. It needs a new log entry, and changes the storage class under the clients.

**Cost.** One more download for each restore. A copy outlasts its expiry by that download, and for as long as its tier is down or refuses the object.

Another model read this change and the block checksums, and found no loss; it asked that the manual state that leak.

**Tests.** `TestRestoredCopyOutlivesItsExpiryUntilTheTierHasItsBody`, `TestRepairOfARemoteObjectLeaksNothingIfItsVersionIsDeleted`.
