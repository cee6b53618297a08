# An aws-chunked body was stored with its framing

**Found by** a model testing real S3 clients.

**Symptom.** A PUT with `Content-Encoding: aws-chunked` and `UNSIGNED-PAYLOAD`, as in a presigned URL, got 200. The object held the chunk
sizes, and the encoding was removed from its headers.

**Cause.** Only a `STREAMING-*` payload hash selected the decoder, but the encoding was always removed.

**Fix.** A nonempty body that `Content-Encoding` or `x-amz-decoded-content-length` declares chunked gets `InvalidArgument` without such a hash.
Decoding it would be a guess, because a client may have copied the header from another object. `STREAMING-UNSIGNED-PAYLOAD-TRAILER`
now selects the decoder with SigV2 and presigned URLs too. An empty body is accepted, as ceph/s3-tests expects. It has no other cost.

**Tests.** `TestChunkFramingIsNeverStored`, `TestSigV2HonorsThePayloadHash`.
