# mc mv deleted its source after a copy that had failed

**Found by** a model testing real clients with a paused node and a stalled tier.

**Symptom.** A node paused for 45 s during `mc mv -r`. mc exited with 0, and 15 or 16 of 16 objects were in neither bucket.

**Cause.** After 40 s, a copy starts a 200 response to keep its client waiting. A later failure followed as an `<Error>` document, as on AWS.
mc decodes CopyObject's response without looking at the root element.

**Fix.** After a keep-alive, a failure closes the connection before any root element, for CopyObject, UploadPartCopy and
CompleteMultipartUpload alike. Every client sees a broken transfer, and most retry.

**Cost.** The client does not learn the error code of such a failure. The audit log has it.

**Test.** `TestFailureAfterAKeepAliveAbortsTheResponse`.
