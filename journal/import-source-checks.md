# What an import tells the operator about its source

## Encryption and other settings

**Problem.** An SSE-S3 bucket of a real MinIO was imported, and samples of its plaintext were then found in the drives' files. No output mentioned it, nor the bucket's policy, quota and notifications.

| Option | Verdict |
|---|---|
| Check only the bucket's default encryption | Misses versions that a client encrypted by header, and a key that may not read that setting. |
| Check only each version's GET | Complete, but a pass over an encrypted bucket would fail each of its versions in turn. |
| Both, and one sample at the start | Chosen. The check of the GET comes before the first byte is read. |

The acceptance is a stored option, so it needs format version 5. Until the upgrade, an encrypted source is refused. One function, `allowsEncryptedVersions`, decides for both checks.

A setting is absent only if the store says so with an error code, or does not implement the request. Any other answer is shown as unreadable.

## Markers that are listed apart

**Problem.** Some stores write a page's versions and then its markers. Such a page is not sorted by key, and was refused. Sorting it is easy. The order of a key's markers among its versions is not on the page.

| Option | Verdict |
|---|---|
| Merge by times | Wrong for equal times, which whole seconds make common. |
| Remember that a page was grouped, and treat the store so from then on | A page shows its grouping only if an earlier key has a marker. A pass and its comparison have different pages, so they could disagree for good. |
| List a doubtful key again in pages of one entry | Chosen. One entry cannot be regrouped, and the decision depends on the key alone. |

It costs one request for each entry of a key whose marker ties with a version or contradicts the times, and nothing on AWS, MinIO and poolstore.

A wrong guess: keys of two entries were first exempt, because a GET decides between them. That GET costs the same two requests, so the exemption went.

The comparison had a gap of the same kind: with markers first, a noncurrent marker between the current marker and a version of the same time counted as listed by age. It now needs a version before it.

All of this was tested on an emulated store only.
