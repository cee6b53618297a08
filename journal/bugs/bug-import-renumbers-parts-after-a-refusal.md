# One refused GetObjectAttributes made an import renumber parts

**Found by** a model testing imports through a misrouted proxy, on real processes.

**How it showed.** Parts 1, 3, 5 arrived as 1, 2, 3, and `import finish` found no difference. The body was right.

**Cause.** Every refusal was taken for a store without GetObjectAttributes.

**Fix.** Only 501, or a 400 or 405 with an S3 error code, means that. Any other refusal fails the version, and the next pass copies it.

**Cost.** A key that may not read attributes, which the manual requires, imports no multipart version.

**Later.** A proxy's transient 501 still passed for such a store, and a flag in the client made that last for all further versions. Now each start
asks once, and the pass keeps that answer. Parts are [numbered from 1](bug-imported-parts-with-gaps.md) in any case.

**Tests.** `TestOnlyAStoreWithoutAttributesHasItsPartsFoundWithoutThem`, `TestTransientNotImplementedFailsOnlyItsOwnVersion`.
