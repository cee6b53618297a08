# Review of the import's proof

A model that wrote none of e144d3f, fd6dd1a and 70de442 reviewed them. It asked whether `finish` or `compare` can succeed with something
missing or different, and whether a pass can delete too much. It also wrote the fixes.

## Findings

Each is a subtest of `TestImportFromStoresThatDifferFromAWS` that failed before its fix.

| Input | Result before the fix | Subtests | Fix |
|---|---|---|---|
| A MinIO policy denies GetObjectTagging for one prefix. Also on MinIO 2025-01-20. | Finished without those tags. Locks were kept. | `denied-tags`, `unlisted-tags` | edb0f98 |
| The source's address is switched to the importing cluster. | The bucket was compared with itself, and finished without the newest version. | `own-bucket` | 1590895 |
| The version listing skips keys, and ListObjectsV2 is denied. | Finished without those keys. | `denied-list` | b53835c |
| A noncurrent null version (also on SeaweedFS) or marker is listed last. | It became the oldest version. | `older-null`, `older-marker` | 6e4dbbc |
| The source is emptied while several steps run. | 555 of 600 versions were deleted, with a limit of 200. | `many-steps` | cf81f68 |

b53835c also reads ListObjectsV2 to its end unless the store identifies itself as MinIO or AWS. That case was found by reading; only a unit test covers it.

## Accepted limits

- `finish` trusts the counts that the admin client returns. That client may also `abort`, and the counts are bound to the bucket, pass and options.
- A resumed comparison does not see later writes to ranges that it has finished. Neither does an uninterrupted one: the source's writes must have stopped.
- An old CLI sends no comparison, so the node runs all of it within the request. It can time out, but cannot skip it. This was read, not run.
- Concurrent steps can exceed the deletion limit by a tenth, and the deletions of a step whose reply is lost are not counted.
- No listing finds a MinIO key that was always hidden by a parent key. Behind a proxy that replaces SeaweedFS's `Server` header, a skipped
  key whose current version is a marker goes unnoticed, as does the order of a null version.
- The changed test expectations (five GETs, the absent row, `--accept-unchecked`) follow from the new behavior, and weaken no check.

## Speed: a regression with MinIO

One MinIO node and a 2+1 pool, on loopback and tmpfs. The bucket had 100,000 versions of seeded keys with siblings such as `a-b/` and `a/`, `%`, `+` and spaces.
One run each on 32 shared cores at a load average of 36 to 68, so the times are rough. boto3 found equal listings, and 200 equal bodies, after the second row.

| Build | Imported | First pass | Unchanged pass | `finish` | Version listings in each |
|---|---|---|---|---|---|
| c9eed71 | 34,832, finished | 4.3 s; 8,100/s | 2.7 s | 0.1 s | 115, 113, 0 |
| With the first four fixes | 100,000 | 72.8 s; 1,400/s | 101.7 s | 34.9 s | 564, 749, 395 |
| Experiment: only the first split searches for branches | 100,000 | 17.7 s; 5,600/s | 18.4 s | not measured | 344, 449 |

Each body still costs one GET. `finish` also sent 89,629 GetObjectTagging requests, which is the cost of edb0f98.

After the first two rows, MinIO held 342 listing caches of 1.8 GB in all. The inferred cause is that it starts a background listing
at each marker from a probe, and that ranges are split again whenever one ends. The experiment was not kept: it leaves a bucket with one large
branch to one node. A limit on the rate of splits is untried. [A later trace](../import-splits.md) confirmed the cause, and led to the fix.
