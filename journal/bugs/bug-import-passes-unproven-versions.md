# `import finish` passed versions that were not proven equal

**Found by** models testing imports on real processes, and three rows by models reading the comparison.

| How it showed | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A marker with a skewed time was misordered, from a store that groups the markers of a page. | Times that agreed with the page counted as proof. | Each key that may be grouped is listed in pages of one entry, until a page shows that the store does not group. If it refuses them, the markers are `unordered`. | From a store that groups, one request for each entry of such a key | `testSkewedMarkerOfGroupedPage`, `testGroupedPageWithoutSingleEntries` |
| The composite checksum of MinIO's copy was dropped. | It cannot be kept without parts, and nothing recorded that. | The version is `unchecked`. | `--accept-unchecked` | `testCompositeChecksumWithoutParts` |
| A proxy's `Expires` and `Cache-Control` were stored. | The comparison ignored them, so that passes end. | It names them as `unchecked`, also fixed values that come with the version's tags too. | One more request for a version with such a header | `testHeadersOfProxy` |
| A marker with a skewed time was misordered, from a store that lists markers last even in pages of one entry. | A marker that was listed last and had the oldest time counted as proven. | It is `unordered`, unless the first page, or one that the comparing node has seen, has a marker before a version. Requiring one between two versions named the markers of well-behaved stores too. | `--accept-unchecked` for a key of such a store whose oldest entry is a marker | `testSkewedMarkerThatIsAlwaysListedLast` |
| A proxy's fixed header was stored if the key could not read tags. | A 403 for GetObjectTagging counted as "no proxy". | The response to a listing stands in. A proxy that adds its header only below the bucket's path still goes unnoticed then. | One listing for such a version | `TestListingShowsTheHeaderOfAProxyIfTaggingIsDenied` |
| s3cmd reported intact bodies from SSE-KMS as corrupt. | The ETag was kept, and the version served as `AES256`, whose ETag is an MD5. | It is served as `aws:kms`. A plaintext copy is `unchecked`. | none | `TestImportedVersionWithAnETagOfKMSIsServedAsKMS` |
| `import compare` would call a version from the other site's client `extra`. | Such a copy has a pass number too. | One function decides what is imported. | none | `TestVersionOfTheOtherSitesClientIsNotImported` |

Versions that an earlier release has copied keep their flags and their encryption.
