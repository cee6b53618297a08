# An import could finish although it differed from its source

**Found by** models reviewing the import's proof, which had accepted these as limits. Each was then reproduced on an emulated store, or in a unit test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Changed headers or user metadata went unnoticed. | Nothing compared them. | A pass and the comparison send a HEAD for each version. If a GET confirms a difference, the pass copies the version again. | `changed-metadata` |
| From MinIO or AWS, ListObjectsV2 was compared only for 200,000 keys. | A shortcut for speed. | It is read to its end. | `TestComparisonReadsTheObjectListingToItsEnd` |
| Any `--keys-file` row of a key excused every version that the listing omits. | The check asked only whether the key has a row. | The row must name that version. | `other-row` |
| Behind a proxy, SeaweedFS skipped a key whose latest version is a marker. | Only its `Server` header enabled the completion of pages. | The pages of every unidentified store with plain markers are completed. | `proxied-markers` |
| A pass deleted up to a tenth more than its limit. | The shares of concurrent steps were not reserved. | They are. | `many-steps`, now exact |
| The fence in `finish` had no test. | | It works, and the new test fails without it. | `TestFinishFencesTheLastPassBeforeItCompares` |

The names in lower case are subtests of `TestImportFromStoresThatDifferFromAWS`. `skipped-keys` now refuses the listings by prefix, so that it still depends on ListObjectsV2.

A review found that the completion stalled a pass if a proxy refused one of its prefixes. For an unidentified store, a 400, 403 or 501 now leaves the page as it was listed (`refused-prefix`).

**Cost.** One HEAD for each version in every later pass and comparison, where a pass from MinIO needed only listings; `--listing-only` omits them. A comparison takes one
sequential request for every 1,000 keys. An unidentified store gets a few more listings for each page.

**Later fixed** by [a scan of the drives](../import-hidden-keys.md). A MinIO key below a parent key (`p/child` beside `p`) was missing unless `--keys-file` named it. On real MinIO, none of 18 listings (versions, V1 and V2, with and without prefixes
and delimiters) showed such a key, although a GET returned it. So no request can reveal it. Its subtest is `always-hidden`.
