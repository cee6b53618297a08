# Which arguments of a write are refused

**Problem.** `cp -p` onto an existing file of an s3fs mount left it with 0 bytes. s3fs first stores an empty object, and then the content
with `x-amz-metadata-directive: REPLACE`, which it means to forward only as `x-amz-meta*`. The table of
[the fix for ignored arguments](bugs/bug-ignored-write-arguments.md) allowed that header on copies only, so the second PUT got 501.
That fix had assumed that a refusal is always safe. It is not when a client has already made half of its change.

**Rule.** A write is refused only if an argument asks for an effect, a restriction or a check that the write would not have.

| Option | Why not |
|---|---|
| Allow that one header on PutObject | It leaves the rest of the kind. |
| Ignore what AWS ignores | AWS also ignores some conditions, such as those that let `mc put --if-not-exists` overwrite a key. |

Each refusal of the earlier fix, judged by the rule:

| Now accepted | Why it changes nothing |
|---|---|
| Either directive on any write | Without a source there is nothing to choose from. |
| Metadata, a storage class or a redirect on a bucket; any attribute on DeleteBucket | The request involves no version. |
| `STANDARD`, `x-amz-bucket-object-lock-enabled: false`, `Content-Encoding: identity` on a form, an empty optional header | They state the default. |
| The checksum of an empty body on a request without one; a `Content-Range` of the whole body | They are true. |
| `If-Range`, the minimum transition size, page sizes, an empty `prefix` | They qualify something that the request lacks. |
| A trailer that S3 does not define; a form field after the file that is empty or repeats an earlier one | They ask for nothing. |

| Still refused | What would be missing |
|---|---|
| Conditions that the operation does not evaluate, and empty ones | The restriction. An empty one is probably an unset variable. |
| Ranges, `partNumber` and `versionId` of other operations | The write would affect more than they name. |
| Tags or a lock on another operation; attributes of a part that differ from its upload's | They would not be stored. |
| Checksums that nothing verifies; two different values; a copy with a body; undecoded chunks | A check, or part of the request. |

**Tests.** `TestPutWithADirectiveStoresItsBodyAndMetadata`, `TestWritesAcceptArgumentsThatChangeNothing`, `TestWritesRefuseHeadersThatTheyCannotHonor`.

**With the real clients.** s3fs 1.90 and s5cmd 2.3 then ran `cp -p`, `rsync`, `tar`, `git`, appends and renames on files up to 130 MB and on 16 unusual names,
with no further refusal. Two failures looked like wrong answers and were s5cmd's own: its JSON listing omits version IDs, so a test read the latest version
twice, and its `sync` turns a tab in a key into a backslash and a `t`.
