# Many deleted versions of a moving key stalled lifecycle rules

**Found by** a model testing long histories during moves.

**How it showed.** On real processes, versions of one key were deleted in a paused decommission, and a rule then expired noncurrent versions of that key and of 50 others.

| Deleted versions | Rule | Before | After |
|---|---|---|---|
| 9,000 with 2 or 8 KB of headers | plain | done in 2 s | not repeated |
| 9,000 with 8 KB, above 101 older ones | `NewerNoncurrentVersions` | 100 due versions were left after 145 s. The owner's three nodes reached 5 to 8.9 GB, and its leader changed. | done in 91 s, below 0.9 GB |
| 35,000 with 8 KB | plain | Each scan ended at that key, and 12 other keys still waited after a minute. | Only that key waits. |

GETs and both listings succeeded in every case, in at most 3.3 s, before the rule was set.

**Cause.** The source keeps a deleted version until the move reaches it. To pass it, the owner reads its whole record from the source, and keeps it until the request ends.

1. An action with `NewerNoncurrentVersions` counts the newer versions, and so passes the deleted ones between them. Each of two scans ran 64 such actions at once, with 72 MB each.
2. A read of the merged history fails after 256 pages of 1 MiB, or after 13 s. That error ended the scan, so it never reached the later keys of that partition.

**Fix.** A scan runs the counting actions of one moving key one at a time. If a key's history cannot be read although its sets answer, the scan skips that key and reports the failure at its end.
Neither changes which actions are selected, or their conditions.

**Cost.** During a move, one key's actions under `NewerNoncurrentVersions` are serial, transitions included, and those that wait occupy the scan's 64 slots.
With a set down, a scan fails one timeout later.

**The rest.** Above about 256 MiB of adjacent deleted records, that key's own actions still waited, and `object inspect` failed. The owner cannot skip a range by its tombstones,
which do not show whether the source has a live version between two. So from its third page on it sends up to 8,192 of their sequences, and the source leaves exactly those out.
That needs no new argument: a source may remove such a version at any time. It starts at format 5, because an older source rejects the longer request. It was tested in simulated time only.

**Tests.** `TestActionsThatCountTheVersionsOfAMovingKeyRunSerially`, `TestScanContinuesAfterAKeyWhoseHistoryTimesOut`.
`TestHistoryOfAMovingKeySkipsDeletedVersionsAtTheSource` has two mutations.
