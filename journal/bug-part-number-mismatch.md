# GetObjectAttributes and GET numbered parts differently

**Found by** a model testing real S3 clients.

**Symptom.** After an upload of parts 1, 3 and 5, GetObjectAttributes listed those numbers, and `GET ?partNumber=3` returned part 5.

**Cause.** GET took the number for a position.

**Fix.** GET and HEAD find the part by its number, and any other number gets `InvalidPart`. `HEAD ?partNumber=1` always describes the first
part, as on MinIO, because clients ask for the parts count that way. A GET does not: with parts 2 and 3, a client that downloads parts 1
and 2 would receive the first twice.

The first attempt renumbered the listing instead. `TestImportFromLiveMinIO` refuted it: an import keeps the part numbers of its source.
The S3 reference does not say what AWS does with gaps.

**Cost.** A client that downloads parts 1 to `x-amz-mp-parts-count` gets an error on a version with gaps, and must use ranges.

**Test.** `TestListedPartNumbersSelectTheListedParts`.
