# The holder of a SigV2 URL could change what it does

**Found by** a model reading the signature code, and reproduced by the test.

**Symptom.** A URL for one version with a `response-*` parameter read the latest version, once `&versionId=` was percent-encoded.
A line feed in an `x-amz-*` parameter hid the following one, which turned a copy into an upload.
`response-Content-Type`, in that letter case, was applied without being signed.
A model reviewing the fix found that a second `Content-Type` was stored, although only the first was signed.

**Cause.** SigV2 joins decoded values without escaping them, so several queries have one string to sign. It covers only a fixed list of names.

**Fix.** A SigV2 request gets `InvalidArgument` if a signed value contains `&` and the name of a signed parameter, if a header in its query
has a line feed or an invalid name, or if it has a `response-*` parameter outside the list. Every value of `Content-Type` is signed.
**Cost:** a file name such as `a&acl` in `response-content-disposition` needs SigV4. Other ampersands work.

**Tests.** `TestSigV2URLCannotBeRegrouped`, `TestSigV2SignsEveryContentType`.
