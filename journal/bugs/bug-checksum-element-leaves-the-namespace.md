# Checksum elements had `xmlns=""`

**Found by** a model testing real clients.

**How it showed.** In the replies to CopyObject and CompleteMultipartUpload, an element such as `ChecksumCRC32` was outside S3's namespace. A parser that checks namespaces would drop it.

**Cause.** `encoding/xml` resets the namespace of an element whose `XMLName` has none.

**Fix.** The element encodes itself.

**Test.** `TestChecksumElementStaysInTheNamespaceOfItsDocument`.
