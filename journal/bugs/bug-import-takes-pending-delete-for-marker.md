# An import took MinIO's pending deletes for markers

**Found by** a model testing imports on real processes.

**How it showed.** MinIO's own replication target was down, and a client deleted a marker or a latest version by its ID. The import restored that marker and finished, which hid a live file; or its passes alternately invented and deleted a marker.

**Cause.** Until the target has the delete, MinIO omits the version from listings, but answers for its ID and for its key as for a marker. Only the header `x-minio-replication-delete-status` differs.

**Fix.** The lookup returns `ErrDeletePending` for that header. A caller that does not know it names a failure. By ID the version counts as deleted, and for the key the known order decides.
Reading the status from `xl.meta` was rejected, because an import without a manifest has the same bug.

**Cost.** While the delete is pending, MinIO answers 404 for the key, and the copy serves the version below it, as MinIO will.

**Read by** another model. It found that a key which the listing omits could then hide a newer version. Without a manifest or a keys file, such a key is now a failure.

**Test.** `testPendingDeletes`, `testPendingDeleteOfHiddenKey`.
