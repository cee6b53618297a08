# A listing that overlapped a repair reported an intact shard as damaged

**Found by** a model reviewing the detection of truncated shards; reproduced in process.

**How it showed.** The drive recorded a shard as damaged just after its repair, so it counted as incomplete until another one. No data was at risk.

**Cause.** The listing compared a prefix from before the repair with a size from after it.

**Fix.** Before it reports a short file, it compares both again under the extent's lock.

**Cost.** Two cached reads for each truncated file.

**Test.** `TestRepairThatTruncatesAShardDuringAListingIsNoDamage`.
