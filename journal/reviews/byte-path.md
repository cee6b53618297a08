# A model's review of the later changes to the byte path

A model that wrote none of them read these commits, and the code around them at a5cfc29d. It wrote no test for them. **It found no loss and no wrong answer.**

| Commit | What was checked | Verdict |
|---|---|---|
| 30fdc8de, least busy shards | A parity cell is requested with the fill of a full stripe, so a short version is never decoded. A stripe with a missing cell falls back to `ReadRanges`. Decoded cells replace only parity. | no defect |
| 701156fd, the retry without parity | Each path on which a move reads parity ends in a comparison with the upload's CRC. A batch is repeated without parity. A large body drops its segments, and a new leader does so again. A saved copy omits the body, whose batch in key order then reads no parity. Failed spans join only equal causes, so none hides a wrong CRC. A worker with an older leader reads no parity, nor does a compaction or an upload. | see below |
| acdaa377, buffers of one stripe | Reads end with a stripe, and still cover their ranges. Members that do not answer count as hard disks. | no defect |
| b221de84 and 46eee1bd, slow nodes | They only reorder candidates, so a body still has k+m distinct members. | no defect; not the cause of [the slow PUTs](../bugs/bug-slow-drive-delays-puts-after-four-seconds.md) |
| 1140a4bf, small cells without a buffer | No chunk is in flight when the Writer leaves its extent. It waits for queued writes before it reads them back, and closes an empty extent only afterwards. | no defect |
| 8df145a9 and 4f3ad906, limited volumes | They choose a mode of reading and a model of the drive. | no defect |

Three limits were left as they are:

- A large body is copied again only once. If a worker of an earlier attempt saves a segment with wrong parity just after the segments are dropped, the version is listed as unreadable. It stays on its source.
- A body that really differs from its upload is copied twice before it is listed.
- A compaction that lacks a data shard must decode, and compares no upload's CRC. Wrong parity would then be copied, as any read of that range would return it.
