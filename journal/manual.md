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

## Following it without knowing the source

A second pass, by a model that had not read the code, followed the pages at commit da10de61 from a fresh clone, on loopback servers:

| Followed | With |
|---|---|
| The demo; "Getting started" | The demo passed: 0 discrepancies in 11,859 versions. |
| The runbook: create, add, rebalance, pause, window, stop, decommission, remove, the audit log's search | Two hand-started pools of three nodes with two drives |
| Encryption: turning it on, a named key, replacing the root key | Three rolling restarts |
| Policies, public access, both kinds of role, quotas, events | The aws CLI, mc, and a script as OIDC provider and webhook. The token was exchanged with `assume-role-with-web-identity`, not through `AWS_WEB_IDENTITY_TOKEN_FILE`. |
| A second site with a promotion and its reversal; a tier with a transition, a restore and a scrub | A cluster of one node as the other end |
| After the rewrite: an import from poolstore, a full backlog, `node replace`, `cluster create-key`, `make dist`, `make image` | The packages and the image were built, and not installed or run. |

Not followed: TLS, the console, a forced promotion, an import from MinIO, the other failure procedures, disaster recovery, the chart and the role.

| Obstacle | Found by | Fix |
|---|---|---|
| `aws sts assume-role` failed with "You must specify a region". No page configured an S3 client for a real cluster. | running | The runbook exports the variables and creates a bucket. |
| `put-bucket-policy` named a `bucket.json` that no page showed. | running | An example, which was run |
| `key create --policy` printed "policy permission on every bucket", and `--secret-key-file` warned of a secret that it did not print. | running | The messages |
| `dev down` printed "Stopped 12 nodes" when six ran. | running | The message |
| The second site used keys that it never created. It demanded `https` and `--allow-plaintext`, which loopback does not need. | running | Three numbered steps |
| The report's row "At the seal" was not explained, nor why 13 bytes counted as 127. | running | A table of the rows; encryption's overhead |
| The rolling restart's script prints "Error: do not stop" while it waits. | running | The page says so. |
| "Of two pools, the second has one vote": it had two, because the first had three nodes. | running | Corrected |
| The root key's file was created for root with mode 600, which the package's service cannot read. | reading | `install -o poolstore` |
| A hand-started server had no audit log, but the runbook saves and searches one. | reading | `--audit-log` in the command |
| "every server's `join`, which a new or emptied server needs" did not say what to do, or whether to restart. | reading | Its own step |

## A second attempt to shorten it

| Words | Before (a65ccf1a) | After |
|---|---|---|
| Procedures | 20,784 | 18,544 |
| Reference | 15,143 | 12,705 |
| Index, getting started, concepts, guarantees, known issues | 4,791 | 4,356 |
| Internals without the formats | 24,885 | 30,252 |
| All of docs/ without the formats | 69,321 | 69,575 |
| The changelog's top section | 2,547 | 2,334 |

**The manual as a whole did not get shorter.** The operators' pages did, mostly by moving thresholds, algorithms, diagnostic metrics and test names to the internals.
Removing the command reference's copies of the procedures saved about as much as the missing steps, checks and examples added.
The guess that much was said twice was wrong: a search for sentences with 40% of their words in common found only some hundred words, mostly warnings that belong beside each command.
A much shorter manual would have to drop limits and rare cases that still hold.

A one-off script compared 586 commands of the operators' pages, with their flags, against `--help`, and found no mismatch.

**Left.** The changelog's earlier releases have 10,000 words, mostly lists of fixes. Deployment and disaster recovery are still 2,500 words each.
