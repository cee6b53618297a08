# A copy of a key onto itself undid concurrent writes

**Found by:** a model testing S3 clients.

**How it showed:** A CopyObject that changed the metadata of a 48 MB object ran while a PUT or DELETE of the key was acknowledged.
Afterwards the key had its previous body. Without versioning, the PUT was lost.

**Cause:** The gateway read the source version, copied its body, and committed without a condition on what it had read.

**Fix:** The commit names the source's sequence and revision, and whether it was selected as the latest. At format version 4,
`OpPutSelfCopy` tests that when it is applied. Before, the commit has the existing conditions on the latest version's sequence and revision.
They are exact for a source that is the latest, and for the replacement of a null version. The deletion or tagging of a noncurrent source is
then tested by a read just before the commit, which leaves one round trip open until `cluster upgrade`. After a conflict the gateway repeats
the whole request for 5 s, and then answers `503 SlowDown`. The other writes that follow a read on the request path were checked. UploadPart
and a conditional abort read only immutable fields of the upload. A pulled part is named by its sequence. Tags, locks, restores, deletes and
completes are decided when they are applied. A copy between two keys makes one operation on each.

**Cost:** A conflict repeats the copy of the body. A copy that takes longer than the interval between writes to its key gets 503.

**Test:** `TestSelfCopyKeepsConcurrentWrites` and `TestSelfCopyOfANamedVersionKeepsConcurrentWrites` in `internal/s3api`.
