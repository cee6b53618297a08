# An import's proof

## Problem

c9eed71 imported 3,000 of 4,500 keys from MinIO, and `finish` succeeded. Its proof was a second pass, which listed the
source in the same way and so skipped the same keys. Other imports finished with the wrong version current, with a
truncated body, or without their tags. A pass against an empty bucket of another store deleted everything.

## Listing

Each step resumed at the last key of the previous one. MinIO can answer such a marker with a short page and `IsTruncated=false`.

| Option | Verdict |
|---|---|
| Append MinIO's private suffix to every marker | It fixes one store, and by MinIO's source each such request starts a background listing. Kept only as a probe's second attempt. |
| Store the issued markers in the checkpoint | A new format, so an import would stay wrong until `cluster upgrade`. Old checkpoints would need a search anyway. |
| Keep issued markers in the coordinator's memory | Chosen. A new leader probes ever shorter prefixes of a range's start, until the source issues a marker before it. |

A page's marker lies inside its last key. Carrying that key's versions to the next step would make requests unbounded, so
a step instead reads 16 more versions, and the next step starts at the same marker.

Ceph RGW 16 encodes keys but not `NextKeyMarker`. The page's last key shows which form a marker has; if it does not, the same page without encoding does.

**Wrong guess: that a store's own markers suffice.** With all of the above, SeaweedFS 4.18 still gave 3,000 of 4,500 keys, `finish` passed,
and boto3's paginator agreed with it. Only the known number of uploads showed the loss. SeaweedFS takes the first entries in directory order,
sorts them, and issues the greatest as the marker: `film/` comes first, and `film-2019/` is then below the marker.

| Option | Verdict |
|---|---|
| Take the keys from ListObjectsV2, which was complete | It lacks the keys whose current version is a marker. Kept as a second listing in the comparison, for every store. |
| Divide prefixes until no listing is truncated | Dozens of requests for each node of the tree, and no position to resume from. Used only to check the result. |
| Complete each page | Chosen. A skipped key must branch off the page's greatest key at a byte of at most `/`, so a few listings by prefix find it. |

## Where the comparison runs

As a kind of pass it would use every node, and keep its position in the control log. That needs a new format, and
`compare` after `finish` would have to store the source's credentials again. It instead runs on one node, two seconds at a time,
and the command holds the position. It replaced the dry run's own listing code. The cost is that one node makes all its requests; that rate is not measured.

## The source's identity

S3 gives a bucket no ID. Sampling version IDs accepts a stale replica, and the importing cluster itself. So the identity is the
hosts and the bucket name, and a moved store costs one `--force`. An emptied bucket at the same address is caught by the limit on deletions.

## Attributes

Asking for the tags of every version would double the first pass's requests. That pass still trusts `x-amz-tagging-count`. Later passes and
the comparison, without which no import finishes, always ask. Without Object Lock that request replaces their HEAD.

RGW and SeaweedFS answer a GET of a marker's ID with a plain `NoSuchKey`. So nothing is deleted from a key whose current version contradicts what would remain.

## Results

Real processes on loopback: a 2+1 pool, MinIO 2025-01-20, Ceph RGW 16.2.15 and SeaweedFS 4.18, each on one node. One run each: two passes, then
`finish`. boto3 listed both sides after the first pass (key, ID, `IsLatest`, time, ETag, size, order), and read the bodies,
metadata, tags and locks of up to 60 versions of each bucket. "Now" is fd6dd1a or e144d3f, which differ in the page completion and the second listing.

| Input | Store | c9eed71 | Now |
|---|---|---|---|
| 1,500 keys each in `film-2019/`, `film/` and `music/` | MinIO | 3,000, finished | 4,500 |
| | RGW | not run | 4,500 |
| | SeaweedFS | 3,000, finished | 4,500; boto3's paginator finds 3,000 at the source |
| 8,014 versions of seeded random keys with such siblings, `%`, `+` and spaces | MinIO | 8,014 | 8,014 |
| | RGW | refused | 8,014 |
| | SeaweedFS | 3,397, finished | 8,014, equal to boto3's untruncated listings by prefix; its paginator finds 3,273 |
| 1,001 versions of `t%3A`, with `t1` and `z` | RGW | 633, finished | 1,003, as from the other two |
| A page that ends at `b 50% off` | RGW | refused | 1,002, as from the other two |
| 11 versions: a null version above another, multipart, gzip, tags, `x-amz-meta-c++` | MinIO | refused | equal |
| | RGW | no end in 40 s | equal; `finish` names one version of three parts as unchecked, because RGW 16 reveals no parts |
| | SeaweedFS | the older version current, finished | the null version current |
| Retention, a legal hold, and neither | all | not run | equal |

Also with MinIO:

- Keys that were imported, hidden by a parent key, and then overwritten or deleted, ended with the right current version. That import used STS credentials.
- c9eed71 left one import at 3,000 keys and one in mid-pass. After a rolling upgrade, with the format still at version 2, both finished with every version.
- `compare` counted the 1,500 missing versions of the import that c9eed71 had finished.

Not tested on a real store: distributed MinIO, AWS, a store that decompresses bodies, and one that lists markers last. The last two are emulated in
`TestImportFromStoresThatDifferFromAWS`. The import's speed was not measured again.

## Entries that a store lists last

6e4dbbc ordered trailing markers by time for every source. That reordered the correct listing of a store with skewed clocks, and the comparison agreed.
One key's listing cannot distinguish the two cases. Only a current marker or null version behind another version proves that a store lists that kind last.

Remembering such evidence from every page would make the order depend on the pages that a node has seen, so passes would undo each other. It is
taken from the key itself and from the bucket's first page, which are the same for all. A store that shows it only elsewhere keeps its listed order in the other keys.

## A proof that does not repeat the guess

The comparison ordered each key with the same code as the pass, so a store that lists markers last without revealing it was finished in the wrong order. S3 has no request that returns
a noncurrent version's rank. The only two witnesses are the raw listing and the times, so the comparison now requires both, and names the rest as `unordered`.
That also names the right order of a store with skewed clocks, and the corrected order of SeaweedFS, which is why a flag accepts it. Equal times prove nothing about an entry that is listed last.
poolstore's own times are in whole seconds, so its version listing now names it as the server.

A review found four more ways to finish with a wrong bucket. Each is a subtest of `TestImportFromStoresThatDifferFromAWS` that failed first.

| Source | Result before | Fix |
|---|---|---|
| It ignores `version-id-marker`. | 1,000 of 1,500 versions | A listed key with an omitted version is `unverified`. One probe tests the marker, because a page limit below 997 hides the difference. |
| Its version listing is stale. | A revived key stayed deleted. | ListObjectsV2's ETag and size must be those of the latest version. |
| It truncates ListObjectsV2 without a token. | 60 of 90 keys | An error. |
| A proxy answers `?versioning` with a page. | An unversioned bucket | The root element is checked, and `finish` compares the settings. |

`finish` also fences the last pass before it compares, because a step that was given up could still write. That was found by reading, and has no test of its own.
