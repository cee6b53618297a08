# Splitting an import from MinIO

## Problem

Once ranges were listed only from markers that the source had issued, an import from MinIO became
[six times slower](reviews/review-import-proof.md#speed-a-regression-with-minio), and left gigabytes of listing caches there.

A page at any other marker, or at none, ends with a marker that has the suffix `[minio_cache:v2,return:]`. By MinIO's
`cmd/metacache-server-pool.go`, a request at such a marker starts a background listing into a new cache. A counting proxy confirmed it: 118 such
requests left 118 caches. They came from the probes' second attempts, and from each split and first step of a range. A range's end is
unknown to MinIO, so each cache extends towards the end of the bucket.

## Options

| Option | Verdict |
|---|---|
| Search for branches only in the first split | 18 s in the review's experiment. It leaves a large branch to one node. |
| Split only a range that has proved long | Not built. Each remaining range still needs a cache, so MinIO's work grows with the number of nodes. |
| Send listed pages to the steps | Not built. The control leader would relay all metadata, and a repeated step needs a cursor anyway. |
| Follow one listing, and make a range of each page | Chosen where a marker names a MinIO cache. Skew has no effect. Each page is read twice from the cache, and one sequential listing limits the rate. |

Other stores keep the search for branches, because their listings are cheap at any position.

The check for many deletions at `start` had relied on that search to reach beyond the first keys. With MinIO it now searches the importing
bucket's branches, and requests one version in 31 from the source. Without that, `late-branches` of `TestImportFromStoresThatDifferFromAWS` fails.

## Results

MinIO 2025-01-20 with one drive, and a 2+1 pool, on loopback and tmpfs. The bucket had 100,000 versions of seeded keys with siblings such as
`a-b/` and `a/`, `%`, `+` and spaces. The 32 cores were shared, at a load average of 80 to 240, and busiest in the run before the change. So the counts
are exact and the times rough. There was one run before the change, and two after it.

| | Time | MinIO's CPU time | Version listings | New caches | Their size |
|---|---|---|---|---|---|
| First pass, before | 104 s | 239 s | 526 | 118 | 499 MiB |
| First pass, after | 17 and 12 s | 85 and 76 s | 304 | 3 | 34 and 29 MiB |
| Unchanged pass, before | 113 s | 181 s | 638 | 105 | 530 MiB |
| Unchanged pass, after | 15 and 13 s | 48 and 52 s | 501 and 621 | 6 | 59 and 58 MiB |
| `finish`, before | 107 s | 234 s | 475 | 105 | 486 MiB |
| `finish`, after | 18 and 17 s | 78 and 86 s | 406 | 4 | 40 and 41 MiB |

An unchanged pass includes about 7 s of the check at `start`. boto3 listed the same 100,000 versions on both sides (key, ID, `IsLatest`, time, ETag
and size). It also did after a pass in which the whole cluster was restarted; that pass created 9 caches.

From poolstore, with 100,000 `small` versions, three alternating runs showed no difference beyond the noise:

| | First pass | Its version listings | Unchanged pass | Its version listings |
|---|---|---|---|---|
| Before | 17.1, 10.6, 12.8 s | 340, 409, 488 | 15.5, 9.1, 11.5 s | 660, 627, 652 |
| After | 13.8, 11.5, 13.3 s | 373, 399, 444 | 10.7, 10.8, 10.2 s | 679, 637, 607 |

Not measured: distributed MinIO, large bodies, a bucket whose listing outlasts MinIO's cache, and the separate gain of listing a split's pages without
metadata. A new control leader still probes once for each unfinished range, so it creates caches in proportion to the number of nodes.
