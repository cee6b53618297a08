# A leader change hid truncated shards

**Found by** a model testing the comparison of file sizes after a restart.

**Symptom.** A node of a 2+1 set returned with 46 truncated shard files, and the leader changed during their rebuild. `status` was healthy with 11 or 12 files still empty.
After the loss of another node, 11 to 14 of 60 versions gave 503.

**Cause.** Only the leader's queue recorded a short file. The next leader listed the drive without sizes, and trusted its synced table.

**Fix.** The drive records the file as damaged, so every later listing shows it as empty until a repair fences it.

**Cost.** Each such file counts as a corrupt read.

**Test.** `TestTruncatedShardIsListedAsEmptyAlsoInLaterListingsWithoutSizes`.
