# A copy source with an empty version ID selected the latest version

**Found by:** a model testing S3 clients.

**How it showed:** boto3's CopyObject with `VersionId=''` overwrote its destination with the source's latest version. GET and DELETE refuse
an empty ID.

**Cause:** `parseCopySource` did not distinguish an empty `versionId` from none.

**Fix:** CopyObject and UploadPartCopy answer `400 InvalidArgument`.

**Test:** `TestCopyRefusesAnEmptySourceVersionID` in `internal/s3api`.
