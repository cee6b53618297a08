# The arrangement of the manual

**Problem.** `docs/` had 36 pages in one directory, with 76,000 words. Routine failures shared a page with commands that give up data, pages of features ended in their designs, and ten pages named format versions.

| Option | Verdict |
|---|---|
| Cut it to a short manual | Rejected. Most of the words are limits, formats, methods and rare cases that still hold. |
| Move sections by their reader, and drop nothing | Chosen. A new operator needs 1,500 words to start, and 3,300 for the runbook and routine failures. All procedures have 20,000, the reference 15,000, and the internals 38,000. |

A script moved the pages and sections, and rewrote each link and each path in the code, so that it could be repeated on top of other changes. `TestLinksAndCitedPagesExist` checks the result.
What differs at format version 4 is now one table, in the page of the format versions.

## Following it from a fresh clone

Run on one machine: the demo, "Getting started", and the runbook from hand-started servers to a removed pool. The packages, the chart and the role were not installed; [their own tests](installation.md) cover them.
No command failed. The obstacles, all fixed:

- The packaged configuration set `cache-size: 192MiB`, although the default and the sizing table had moved to 768 MiB.
- The runbook's first step started a second server beside the package's service, and did not say that `cluster init` fixes the erasure code for good.
- It ended before any S3 client had a key or an endpoint.
- The error for missing credentials mentioned only a local cluster.
- "Getting started" did not say how to sign in to the console, whose first address ends with the old pool.

**Left.** The procedures for imports, events, quotas and a second site still hold some thresholds. No reader who is new to poolstore has tried the text.
