# Importing the keys that MinIO hides

**Problem.** While `p` exists, MinIO's listings omit keys under `p/`, and an import finished without them. With two erasure sets it listed 6,014 of 12,001 versions, so a spot check passes.
No S3 request reveals the others; only the drives do. The existing keys file was part of the settings, and so ended at 512 KiB.

## Where a large list lives

| Option | Verdict |
|---|---|
| In the settings, reduced to the keys that could be hidden | One placeholder object can hide a whole archive, so that has no bound either. |
| With the command, which sends batches to be copied | Stores nothing. But the command must run for days, its failures are in no pass's account, and a lost connection omits keys. |
| As chunks in an internal bucket | Chosen. A step finds its chunks by binary search, so ranges, checkpoints, counts and the comparison work as before. |

It costs a bucket that S3 must not show, and a cleanup. The command reads its files twice: the first reading finds errors before anything is uploaded, and yields an ID that a resumed comparison gets again.

On a loaded machine, one run each: scanning 12,001 versions on 8 cached drives took 0.6 s. A manifest of 5 million keys (780 MB) took 82 s to read twice and upload, with 37 MB resident.
77 s of that was the command's CPU time; it was not profiled or tuned. No scan of hard disks was timed.

## The file's layout

It was taken from hex dumps of files that MinIO RELEASE.2025-01-20 wrote, and from excerpts of MinIO's design notes on versioning. The older layout is known only from those notes; no older binary was available.
Of a version's two parts the parser reads the map, whose fields have names, and not the summary, whose positions a commit message shows to have changed.

## Wrong guesses

| Guess | What MinIO did | Result |
|---|---|---|
| The record of a tiered version that awaits deletion is never listed, so the scan can drop it. | As a key's only record, it was listed as a delete marker. The manifest then looked outdated. | It is kept, as `free`, and never requested. |
| A version needs more than half of its set, because one on 2 of 4 drives got 404. | `mc admin heal` restored that version. | The quorum is the number of data shards. Such a version prevents `finish`, instead of counting as dangling. |
| A stored version that a manifest lacks is the newest. | Nothing; a manifest that lacks a server pool would break it. | Times decide, and a tie fails the key. |

A version on 1 of 4 drives got 404. With the other three files damaged it got 500, for which a pass waits 5 minutes. So a version without a quorum gets five attempts, and is then `unchecked`.

## When is a manifest current?

Nothing records when writes stopped. Requiring a scan later than the last pass that changed something would refuse the natural order, which is to scan and then copy.
So the comparison tests the manifest against the source: each version must be in both, and none may be newer than the start of the first scan. That also reveals a missing server pool, which no drive's `format.json` mentions.
Later writes that go only to unknown hidden keys remain invisible.

## Keys files

Rows that were oldest first gave the order 3, 0, 1, 2, because the current version was moved to the front and the rest kept. Sorting by time would hide the mistake, and fail within a second. So the key fails if a later row has a later second, or is the current version.

Of 70 variants of two sample files, none was misread silently. A `sep=,` line was first taken for a key, and a file without rows now gets a warning. Text above the rows and keys in another Unicode normal form fail as rows that name nothing.
