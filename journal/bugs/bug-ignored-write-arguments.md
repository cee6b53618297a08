# Writes ignored headers and parameters that change their meaning

**Found by** a model testing real S3 clients. Comparing every changing operation with botocore's model of the S3 reference found the rest.

**Symptom.** Each of these got 2xx:

- `mc put --if-not-exists` of a large file overwrote the key: it sends `If-None-Match` only with CreateMultipartUpload.
- PUT and DELETE ignored an empty `If-Match` and a false `If-Unmodified-Since`. A PUT with `Content-Range` replaced the object with the fragment.
- `DELETE ?partNumber=2` deleted the object, and `DELETE /bucket/?versionId=null` an empty bucket.
- Only the first line of a repeated header counted, and `If-None-Match` never matched a weak entity tag.
- CopyObject ignored a range, a body, a redirect location and a source condition with an invalid date. A complete ignored a lock and a wrong checksum type.
- A form ignored conditions, locks and checksums in its HTTP headers, its URL or after its file.
- A trailer was ignored unless `x-amz-trailer` declared it, and `x-amz-content-sha256` unless SigV4 signed it.

**Cause.** Each operation read what it knew, and nothing looked at the rest. One list of query parameters served all operations.

**Fix.** Before a write runs, `checkArguments` compares its parameters with those of its operation, and its headers with one table
(`arguments.go`), which says for each header which operations honor it. It runs after the query or the form has supplied the headers,
and above both HTTP paths. Every trailer must be the body's checksum.

| Option | Why not |
|---|---|
| Refuse every unknown `x-amz-*` header | SDKs and CDNs add their own, such as `x-amz-user-agent`. Unknown members of the families `If-*`, `x-amz-if-*`, `x-amz-copy-source-*`, `x-amz-checksum-*` and `x-amz-object-lock-*` are refused. |
| Evaluate `If-None-Match` at CreateMultipartUpload | The key can be written before the complete. Storing the condition is a new feature, and the S3 reference has none. |
| Refuse metadata on parts and completes | Clients repeat the upload's headers there. They are compared with the upload instead. |

As the reference says, a copy still ignores metadata and tags unless its directive is `REPLACE`.

**Cost.** `mc put --if-not-exists` fails for a file that needs parts, also if the key is absent. A complete with attributes or
`x-amz-checksum-type` reads its upload once more.

**Tests.** `TestWritesRefuseParametersOfOtherOperations`, `TestWritesRefuseHeadersThatTheyCannotHonor`, `TestWritesHonorEveryValueOfAHeader`,
`TestUploadRequestsMayRepeatTheUploadsAttributes`, `TestFormRefusesWhatItWouldIgnore`, `TestEveryTrailerIsVerifiedOrRefused`, `TestSigV2HonorsThePayloadHash`,
`TestCopyTakesItsRedirectLocationFromTheRequest`.
