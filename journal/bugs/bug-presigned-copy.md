# A presigned copy stored an empty object

**Found by** a model testing real S3 clients.

**Symptom.** boto3's presigned CopyObject or UploadPartCopy got 200 and stored 0 bytes. A copy onto itself destroyed an unversioned object.

**Cause.** The URL carries `x-amz-copy-source` in its query. The route was chosen from the headers alone, before authentication merged the
query into them, so the request was a PutObject. With a signature in the `Authorization` header, `x-amz-*` parameters were never merged.

**Fix.** Routing looks at both. The parameters are merged for every form of signature, and a SigV2 header signature must cover them.
The copy then authorizes its source like any other. **Cost:** one pass over the query's names.

**Tests.** `TestCopySourceInTheQueryCopies`, `TestCopySourceInTheQueryIsSignedAndAuthorized`.
