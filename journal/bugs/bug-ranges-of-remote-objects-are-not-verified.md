# A range of a tiered body returned bytes that the tier had changed

**Fixed for objects that transition from format version 6 on, and for all bodies up to 64 KiB. Open for larger plain bodies that transitioned earlier.**

**Found by** a model that tested clients on real processes. After one bit of a remote object had changed, `aws s3 cp` exited with 0 and wrote other bytes, and `aws s3 mv` stored them under a new checksum.

**Cause.** Only the CRC of the whole body was known. The aws CLI reads every file over 8 MiB in ranges.

**Options.**

| Where the checksums are | Why not |
|---|---|
| In the record | 1 MiB blocks add 400 KB to the record of a 100 GB master, which every GET reads. Larger blocks multiply a small read. |
| In a second object, or after the body | Two requests for each range, and the upload holds all checksums in memory. |
| **After each block of 64 KiB** | Chosen: one request, constant memory, and no byte leaves before its block is verified. So a client that resumes a truncated response cannot keep a wrong byte either. |

**Fix.** The object's name states the layout and the body's size, so `tier.Client.Open` verifies for every caller, and no record or message changes. A range of a body of one block reads all of it, and compares the upload's CRC.

**Cost.** 4 bytes for each 64 KiB, up to 64 KiB more at each end of a range, and a buffer of that size. The remote object is no longer identical to the body, so only a copy of the object can be put back, and not the original file.

**What stays open.** A range of an older object is compared with the checksums of the whole parts in it, if their upload had any. That covers the aws CLI on its defaults. Any other range has only the CRC of the whole body. Reading all of it for each range would multiply a download of 100 GB by 12,500, and rewriting every object would download and upload the whole tier unasked.
A transition to another tier, or a copy, does that on request.

The independent check paired remote objects with versions by their ETags, and now verifies and removes the checksums first. Another model read that and the fix; it found that an object without its checksums would have passed, which is fixed.

**Tests.** `TestRangeOfACorruptRemoteObjectFails`, `TestRangeOfAnOlderRemoteObjectIsComparedWithItsParts`, `FuzzBlocks`, `TestBlockOfAnotherOffsetOrObjectIsCorrupt`; expected to fail: `TestKnownIssueRangeOfARemoteObjectWithoutBlockChecksumsIsNotVerified`.
