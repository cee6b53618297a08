# Review of the two proofs, and of the protocols for listings, deletes and staged cells

A model that wrote none of the code looked for ways around two rules: nothing that may hold an acknowledged write is destroyed on
a guess, and an import's proof does not share its copy's assumptions. It then reviewed each later change to a protocol or a deletion.
The authors wrote the fixes. A verdict comes from reading unless it names a test or a run.

## The import's proof

At 90f35c8, `import finish` succeeded in each of the first four cases, on a mock. 16c15e4 fixed all six, and has the tests.

| Source | Result | Cause |
|---|---|---|
| Ignores `version-id-marker` | 1,000 of 1,500 versions | Pages of 997 see a subset of what pages of 1,000 see. A listing that omitted a known version was accepted. |
| Its version listing lacks the newest version, and ListObjectsV2 has it | The key stayed deleted. | The second listing was compared only by key. |
| Truncates ListObjectsV2 without a token | 60 of 90 keys | That counted as the listing's end. |
| Answers `?versioning` with another document | An unversioned bucket | No root element was checked, and the settings were never compared. |
| A paused step of the last pass | It could write after the comparison. | The pass was fenced only at the end. |
| `start --force` without a terminal | It needed no `--yes`. | |

The stricter proof could have refused correct imports. So 99123b4 imported 926 keys from two real stores, and boto3 compared the result with the log
of the writes. The keys had null versions, markers, siblings such as `a-b/` and `a/`, and one history of 1,100 writes.

| Store | Versions | Keys that differ | `finish` |
|---|---|---|---|
| MinIO 2025-01-20 | 3,460 | 0 | succeeded |
| SeaweedFS 4.18 | 3,508 | 0 | named 9 entries as unordered, and succeeded with `--accept-unchecked` |

That comparison covered IDs, ETags, the current version and the order of bodies, but not the positions of noncurrent markers. Ceph RGW and AWS were not run.

Limits that remain:

- Headers and user metadata come from one GET, and are compared with nothing.
- A store that calls itself MinIO or AWS is trusted for its order, and its second listing may stop at 200,000 keys.
- Any row of `--keys-file` for a key waives the check that its listing is complete.

## Stored state

12d86d8 fixed all three.

| Defect | Evidence |
|---|---|
| Three unmounted drives of a 4+2 set were replaced by their empty mount points, because the set still had a quorum. | A test failed. That later writes would vanish under the mounts is inferred. |
| `node replace` and `drive replace` took a working drive out of a degraded set without `--force`. | Reading |
| After an override, the sweep deleted a replaced drive's catalog and pieces, for which the set was keeping extents. | Reading |

A wrong guess: every error of Pebble without an errno counts as corruption, so a lack of resources might pass for it.
`TestLackOfAResourceDuringOpenIsNoCorruption` fails each file operation in turn, and found no such case.

Beyond the fault model, an override still ignores a learner that has caught up, and a fenced replica that returns is overwritten.
The conversion from 0.1.0, package `reserve` and the drive scheduler were not read. No fault was injected into real processes.

## Later changes

| Change | Defect, fixed before it landed | What held |
|---|---|---|
| Listings at a follower | A lagging follower could win every round, so a slow leader made the listing restart until its timeout. | The list of invisible commands, the page's scope, changes of membership, rollbacks and overrides |
| Deletes that do not wait for the source | An import's position depended on whether the local copy was intact. One damaged replica would have assigned other version IDs. | No tombstone discards a needed remote object. Every tiered record is imported before its source removes it. |
| Stripes staged as cells | A stripe after a short fragment was restaged as plain copies, and with 13 or more data shards could exceed the transport's limit. | The order of acknowledgements, truncation within a stripe, recoding and release |
| Deferred freeing of files | It doubled the shard files' share of the descriptors. | Only unlinked files are truncated. A restored table's second link is excluded. |

No defect was found in 8c7c5b0, 55937a3, the reservations for long bodies, the scan during a barrier, the override's entry at format version 2,
the copy in the source's order, or the split of the Raft loop. The renames kept the JSON names of stored fields.

5cb1569 recycles buffers from 1 KiB, which could expose a use after release. With new and released buffers of up to 64 KiB overwritten,
the tests of rpc, extent, objects, catalog, migration, repair and s3api passed, and so did 12 seeds of the simulation.

9d90c35 made `TestHedgesAddAtMostFivePercentOfReads` fail in 27 of 60 runs, against none at its parent. Reads in flight to an avoided member
were hedged outside the budget. Without that condition none of 140 runs failed. Why the commit reached it more often was not traced.

Open, and not measured here:

- A background write that holds a drive's `stripeLock` is not promoted when a client's write waits for it.
- The urgency of a set also multiplies its gate's floor.
- `restoreOrder` computes a moved body's location after all checksums, so only tests cover it.

## Changed tests

| Change | Verdict |
|---|---|
| 3ca0bb5 replaced two tests of an upload's timeout with one that calls neither `Put` nor `Read`. | Weaker. f53772b restores them. |
| The independent check waits for a run's first moved version (6d3048b). | As strict for the five promises. It no longer requires a move within 3.5 s. It also lost the stops before a first move, which a9a96ce restores. |
| With a dead source, an unconditional delete has an unknown outcome. | As strict: the old assertion remains for a conditional one. |
| Five imports need `--accept-unchecked`, and a forced recovery needs `drive replace --force`. | They follow the stricter checks. |
| An override at format version 2 no longer keeps closed extents. | It now equals version 3. |
| A link test expects 131 MiB/s instead of 33 (b9c1192). | As strict: it follows the faster ramp, with the same tolerance. |
