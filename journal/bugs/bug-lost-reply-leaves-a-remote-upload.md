# A lost reply left an open upload at the tier

**Found by** a model reading the tier's client, and shown with MinIO behind a proxy that dropped one reply.

**How it showed.** A version of 257 MiB was tiered, and an empty multipart upload of its remote object stayed open.

**Cause.** The SDK retried CreateMultipartUpload, and the transition completed the second upload. Only the deletion of a remote object aborts its uploads.

**Fix.** That request is retried only after a throttling error, such as `SlowDown`. Any other failure abandons the object's name, whose deletion aborts the upload and is repeated after an hour.
PutObject already had one attempt. UploadPart and CompleteMultipartUpload create nothing more when they are repeated.

**Cost.** Such a transition waits for the rescan that follows a failure.

**Tests.** `TestCreationWithALostReplyLeavesNoOpenUpload`, `TestThrottledCreationIsRetried`.
