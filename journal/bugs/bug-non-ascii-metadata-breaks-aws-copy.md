# Accented user metadata broke `aws s3 mv` above 8 MiB

**Found by** a model testing real clients.

**How it showed.** After `mc cp --attr title=Été`, the aws CLI showed the title garbled, and refused to send it with its multipart copy.

**Cause.** Responses had the stored UTF-8 bytes. AWS's user guide says that such values are returned encoded as in RFC 2047.

**Fix.** GET and HEAD return one encoded word. The limit of 2 KiB counts its decoded bytes, so a client can send back what it has read. Nothing stored changes: replication copies records,
and an import's requests get the stored bytes. An import compares encoded values, in case a proxy hides that it is one. AWS's example reads raw bytes as Latin-1, which garbles UTF-8; that was not copied.

**Cost.** A client that read raw UTF-8 from poolstore or MinIO now gets the encoded word, as it would from AWS.

**Test.** `TestNonASCIIMetadataIsReturnedInAFormThatCanBeSentBack`, `testNonASCIIMetadata`.
