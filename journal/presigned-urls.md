# What the parameters of a presigned URL mean

**Problem.** Three SDKs on their defaults wrote URLs that were refused. Printing their URLs for some twenty calls showed why.

## aws-sdk-js v2

With SigV2 it moves every header into the URL, capitals included. `Content-Type` was taken for an unknown subresource.
With SigV4 it signs `x-amz-*` headers and also copies them into the URL, so that the uploader need not send them; that failed the signature.

Reports against AWS (aws-sdk-js issues 542 and 1703) show that it ignores `Cache-Control` and `Content-Disposition` in a URL, and stores only the headers.
Here the header wins if there is one, as on AWS, and otherwise the parameter is stored, because ignoring it would drop what the signer asked for.
That gives the holder of a SigV2 URL nothing new: those headers are unsigned too. For the same reason a write honors `If-Match` and `If-None-Match`.
Reads still ignore conditions and `Range` in a URL, since a player that sent no such header expects the whole body.

## aws-sdk-js v3

It computes a checksum before the body exists. Reports disagree on what AWS does with it (localstack issue 12169, seaweedfs issue 10216).

| Call | Parameters |
|---|---|
| Defaults | `CRC32`, `AAAAAA==` |
| `ChecksumCRC32` of an empty file | only `AAAAAA==` |
| The same with `ChecksumAlgorithm` | `CRC32`, `AAAAAA==` |
| `ChecksumAlgorithm: SHA256` alone | `SHA256`, the digest of an empty body |

| Option | Verdict |
|---|---|
| Ignore checksums in a URL | Rejected: it drops real ones. |
| Ignore an empty body's checksum of any algorithm | Rejected: applications pin content with SHA-256, and the URL for an empty file would accept anything. |
| Ignore only the default pair | Chosen. The third row is the same URL, byte for byte, so no server can tell it apart. |

The algorithm is dropped with the value. Otherwise a part could not join an upload that was created with another algorithm.

## boto3

Its SigV2 signature omits the subresource `attributes`, but covers `x-amz-object-attributes`. Accepting any unsigned `attributes` would turn
each download URL into a second operation, so the signed parameter is required. Reading this showed the reverse hole: with `attributes` removed,
boto3's URL was a valid download. That is now refused. `retention` and `legal-hold` have no such parameter, and still need SigV4.
