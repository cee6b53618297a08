# A download by parts failed on an imported version with gaps

**Found by** a model reviewing changed tests.

**Symptom.** For an imported version with the parts 10, 20 and 30, `GET ?partNumber=2` got `InvalidPart`. On c2996e1, the numbers 1 to 3 returned the whole body.

**Cause.** [An earlier fix](bug-part-number-mismatch.md) selected an imported version's parts only by their listed numbers.

**Fix.** Positions work too, unless one part's number is another part's position.

**It stayed open for a time.** With the parts 1, 3 and 5, number 3 can mean either of two parts, and the request does not say which. No rule satisfies all of these:

| Requirement | Without it |
|---|---|
| The listing shows the source's numbers | The import breaks its documented promise. |
| A listed number selects the listed part | GET returns another part's bytes with a success status. |
| The numbers from 1 to the count return the body | The download fails with `InvalidPart`, and must use ranges. |

The last is given up, because that failure is visible. MinIO RELEASE.2025-01-20 gives up the second, and mostly the third:

| Parts | Requested number: part that MinIO returned |
|---|---|
| 1, 3, 5 | 1: 1; 2: `InvalidPartNumber`; 3: 5; 5: 5 |
| 2, 3 | 1: 2; 2: 3; 3: 3 |
| 10, 20 | 1: 10; 2: `InvalidPartNumber`; 10: 20; 20: 20 |

One more rule was rejected by reading: report the highest number as the parts count, and answer each gap as an empty part.
`x-amz-mp-parts-count` would then contradict the ETag and the source, and `Content-Range` cannot describe an empty part.

**The later fix** gives up the first requirement instead: ETags and checksums do not depend on the numbers, and MinIO itself cannot serve them.
Every read numbers parts by position, so versions that were stored with gaps need no change.

**Test.** `TestPartsOfAnImportedVersionAreNumberedFromOne`.
