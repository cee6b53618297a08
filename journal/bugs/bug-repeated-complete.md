# A repeated complete confirmed a wrong checksum or size

**Found by:** a model testing S3 clients.

**How it showed:** After an upload was completed, CompleteMultipartUpload with a wrong `x-amz-checksum-crc32` or `x-amz-mp-object-size` got
200.

**Cause:** The search for the result of an earlier attempt compared only the upload ID and the parts' ETags.

**Fix:** The gateway compares the size and the checksum in the reply with the request's, which needs no new format. From format version 4
the owner also compares the part numbers, and the part checksums that the version keeps.

**Cost:** A repetition that adds a checksum of an algorithm that the version does not have is refused.

**Test:** `TestRepeatedCompletionIsChecked` in `internal/objects`.
