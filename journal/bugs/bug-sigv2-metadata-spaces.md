# A SigV2 URL with spaces around a metadata value was refused

**Found by** a model testing clients, on real processes.

**How it showed.** A URL that boto3 had presigned with the metadata value `'b '` got `SignatureDoesNotMatch`.

**Cause.** botocore trims the value that it signs, but not its copy in the query, which the server verified.

**Fix.** Metadata values from a query are trimmed, as those of headers are, so the holder of a URL cannot store unsigned spaces. A signature of the untrimmed value stays valid. Other parameters are not trimmed, because the key of a copy source may end with a space.
botocore also leaves `retention`, `legal-hold` and `attributes` unsigned. Those URLs stay refused, or any URL could be extended into these operations; the manual now says so.

**Cost.** A second string to sign for SigV2 requests with headers in their query.

**Test.** `TestSigV2URLMaySignATrimmedHeaderParameter`.
