# GetObjectAttributes and GET numbered parts differently

**Found by** a model testing real S3 clients.

**Symptom.** After an upload of parts 1, 3 and 5, GetObjectAttributes listed those numbers, and `GET ?partNumber=3` returned part 5.

**Cause.** GET took the number for a position, and the listing showed the numbers of the upload.

**Fix.** Both use `getPartNumber`. It counts from 1, except that an imported version keeps the numbers of its source.
The S3 reference does not say what AWS does with gaps. Two simpler rules failed:

| Rule | Refuted by |
|---|---|
| Positions for every version | `TestImportFromLiveMinIO`: an import keeps its source's part numbers. |
| The upload's numbers for every version | A model reviewing the fix: the transfer manager of aws-sdk-go-v2 downloads parts 1 to `x-amz-mp-parts-count`, and failed. |

For an imported version, number 1 always selects the first part, as on MinIO. A first fix refused that GET if no part had the number, and `test/independent/run-import.sh` reported the difference.
With parts 2 and 3, a client that downloads parts 1 and 2 would then receive the first twice, so number 2 is refused there.

**Cost.** A version no longer shows the numbers of its upload. A download by parts of an imported version [with an ambiguous number](bug-imported-parts-with-gaps.md) fails, and must use ranges.

**Tests.** `TestListedPartNumbersSelectTheListedParts`, `TestImportedVersionKeepsThePartNumbersOfItsSource`, `TestNoPartOfAnImportedVersionIsTakenForAnother`.
