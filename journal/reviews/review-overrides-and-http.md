# Review of the override fixes, the HTTP fast path and the last changes

A model that wrote none of the code reviewed [override-gaps](../override-gaps.md), the fast path of [request-cost](../request-cost.md), and
the changes since the other reviews that delete data, change a protocol or change a test's expectation. The last commit covered is 3ce587f.
It wrote the three fixes below itself.

## Defects

Each test failed before its fix.

| Defect | Fix | Test |
|---|---|---|
| A second override forgot which extents one at format version 2 had kept, so their files could be deleted before a release. | 1c9da17 | `TestSecondOverrideKeepsTheExtentsOfOneAtFormat2` |
| 2^20 consecutive dropped extents passed for an override. The set then reported lost writes and freed no older extent, and the upgrade stored that verdict. | cfd24af: an override opens an empty boundary extent after its gap. | `TestGapWithoutAnOverrideKeepsNothing` |
| The fast path answered before an unread body had arrived. nginx then promised keep-alive and disconnected its client. After a truncated body, `Connection: close` was missing. | cb64676 | `TestFastResponseFollowsAnUnreadBodyAndAnnouncesItsTruncation` |

Two alternatives to the boundary extent were rejected. A larger gap is still a guess. Files in the gap cannot decide a log entry, and
miss lost appends to open extents.

The test of an override at format version 2 failed after a merge, because its fixture had moved to version 3 (0db6bf5).

## Overrides

At format version 3 the review found no further way to destroy an acknowledged write on a guess, and no new outage inside the fault model.
These verdicts come from reading; 24 simulation seeds passed with the fixes.

| Question | Verdict |
|---|---|
| Can a journal refuse a legitimate piece? | No. Retries, spare holders and restaging keep a fragment's bounds and bytes, and a writer never reuses an offset. |
| Can the write quorum refuse inside the fault model? | Briefly: while one vote is missing and another is between its removal and its successor's promotion. Key writes are retried for 10 s. All three paths that propose are checked. |
| Can the extent ID check fail with m drives down? | No. An evicted drive counts as one of the m. |
| Does c9eed71 read the state after a rollback? | Yes: the boundary is an ordinary extent. Its leader deletes the kept files, as it always did. |

At format version 2 the drives keep no commit mark, so a rollback of every voter goes unnoticed. The skip and the boundary are two entries:
if a replica that never accepted the override takes over between them, it keeps nothing.

## The fast path against net/http

Seeded sequences of up to 12 requests on a connection, with random segmentation, bodies that look like requests, and unread bodies.
The direct run also mutated the heads. The proxies used the configurations in `deploy/proxy`. All runs were without TLS or the race detector.

| Path | Requests | On the fast path | Differences before the fix | After |
|---|---|---|---|---|
| Direct | 17,753 | about 5,300 | 0 | 0 |
| nginx 1.22 | 7,200 | about 4,000 | 101 of 6,657 | 0 |
| HAProxy 2.6 | 3,172 | about 1,600 | 0 | 0 |

The direct row excludes connection resets on requests that net/http itself serves and closes with unread data; both servers show them at random.
`FuzzParseHead` ran 447,000 times without a failure. No handler keeps a request after it returns.

One difference remains. A response of up to 2 KiB whose handler sets no `Content-Length` is chunked, and has no length after a HEAD. The S3 handlers set one.

## Import

`finish` and `compare` still find every missing or changed version. With splits by pages, 90 further seeded buckets, with pages of 1 to 23 versions,
counted each version once in a pass and in a comparison. Two limits remain:

- The copy and the comparison share the code that orders a key's noncurrent markers and null version. A store that lists them last, and
  does not reveal that, is imported in its listing's order without a report.
- One sequential listing limits a comparison with MinIO, and so the time for which its writes must be stopped.

## Changed tests

| Change | Verdict |
|---|---|
| cae1f35 counted every version of a diverted slot as planned. | Not as strict: it hid versions that moved twice. 4577bfd fixes that, and the check of ee555fb is exact. |
| 4577bfd removes the model's margin of 10%. | Stricter. |
| 7da6348 adds a key to `older-marker`. | Narrower, and necessarily so: without it the listing equals that of a correct store with skewed clocks. |
| 0ece30b sends no stops during a pause; 7b861fe expects another text. | As strict. The stops had hidden whether the pause works. |
| 3e8e51e refits the dry run's rates. | Two of its test's three runs supplied the fit, so they are no independent evidence. |

No defect was found in 997badb, 04b9c1f, 2447e89, 63a3a5e, 9430a2e, dddb8da, 67bb7d5, 8c8f396, 4f584da, 722db4b, e9fe831, b05dd86, 9184f22, 669adef or 1e0414c.

## A review of the reviewers' fixes

Another model read d220b36, 1c9da17, cfd24af, cb64676 and c441581. The first two findings have tests that failed before their fixes.

| Finding | State |
|---|---|
| After cb64676, a refused request that withheld its body could not be evicted for 60 s. | Fixed |
| At format version 2, a repair between a read and the check of its fill left padding in the result. | Fixed |
| After cfd24af, a leader of the previous release can end the protection of an override's files for good. | Open; no worse than that release. See [replication](../../docs/internals/consensus.md). |
| In c441581, a cancelled run waits for its class's request lock, and keeps its buffer meanwhile. | Open |
| c441581 gives staging a queue depth of 1 on a gated drive, which may lower the PUT rate on slow volumes. | Not measured |
