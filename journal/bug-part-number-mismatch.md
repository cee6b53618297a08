# GetObjectAttributes and GET numbered parts differently

**Found by** a model testing real S3 clients.

**Symptom.** After an upload of parts 1, 3 and 5, GetObjectAttributes listed those numbers, and `GET ?partNumber=3` returned part 5.

**Cause.** GET counts the parts of a version from 1, and the listing showed the numbers of the upload.

**Fix.** The listing counts from 1 too. The alternative, a GET by the upload's numbers, would break every client that downloads parts 1 to
`x-amz-mp-parts-count`, which works today. The reference does not say what AWS does with gaps.

**Cost.** A completed version no longer shows the numbers of its upload.

**Test.** `TestListedPartNumbersSelectTheListedParts`.
