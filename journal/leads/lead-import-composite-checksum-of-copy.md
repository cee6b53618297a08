# An import does not keep the composite checksum of a MinIO copy

**Raised by** a model testing imports, and reproduced on real processes.

**What happens.** CopyObject of a two-part object at MinIO creates a single-part object with a plain MD5 ETag. MinIO still answers with the original's checksum, `...=-2`,
while GetObjectAttributes lists one part without a checksum. The import checks the body against the ETag, and the version then answers with a CRC64NVME. The report does not count it.
The original keeps its composite checksum.

**Why the code is unchanged.** The value describes the parts of another version. The copy has no part sizes, so neither the import nor a client can recompute it.
A record takes the suffix of a composite checksum from its own parts; keeping the value would need a new stored field for a checksum that nothing has verified. The manual now states the case.

**Later.** Such a version now [counts as unchecked](../bugs/bug-import-passes-unproven-versions.md).
