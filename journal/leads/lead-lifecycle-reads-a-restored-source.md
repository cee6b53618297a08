# Does an intact owner's lifecycle act on a restored source's records?

**Raised by** a model reading the [fix for restored pools](../bugs/bug-move-into-a-restored-pool.md), which holds back only the restored set's own actions.

It reads them, but they mislead no rule. A source answers only once it has applied the seal, and from then on it only loses records, each against the owner's equal record or tombstone.
The owner keeps its tombstones for as long as it lists that source. So a copy adds only records that the owner's outrank.

`TestOwnerExpiresNothingOnTheRecordsOfARestoredSource` restores a source whose copy has the since deleted markers of 320 keys. A rule for noncurrent versions expires none of them.
