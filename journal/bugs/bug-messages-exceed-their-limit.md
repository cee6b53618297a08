# Messages were cut by count, and exceeded their limit in bytes

**Found by** a model testing moves on real processes, and others reading the code.

**How it showed.** A range had 4,096 consecutive records of over 8 KiB without a local body. Each retry built the same batch of 39 MB, so the pool could never retire.

| Message | Cause | Fix |
|---|---|---|
| A walk's batch | Its size was tested once in 4,096 records. | One function reads every scattered batch, and cuts it at 6 MiB. |
| A batch's segments (read) | Each repeats its key, which its share of the record did not count. | They are cut into requests of 2 MiB, and the records go last. |
| The entry of a repeated complete (read, then shown in a test) | It carried up to 64 whole unmoved versions. | After a read barrier has shown that the upload has ended, it carries the other versions without their content. |
| The deletion of an archive's pieces (read) | One request named all. | It is cut at 64 KiB. |
| Replies (read): a window's staged pieces, an archive's pieces, backlogs, properties, a batch's failures | Each is a list whose length follows the data. | The transport cuts any reply into frames, up to 1 GiB. |

I first paged the archive's listing and shortened the failures' causes. The list of such replies kept growing, so the rule moved into the transport. It goes by the caller's build, and needs no format version.

**Guard.** `TestEveryMessageFitsItsLimit` fails for an RPC method or opcode without a row. Rows whose size follows records, settings or the map build their largest request, or name the test that does.
The others only name their bound, which I checked by reading.

**Cost.** A reply above 32 MiB is copied once more, and delays its connection.

**Review.** Another model read the change, and found no fault.

**Later.** A second site's message of deletes carries each version that is still on a source there. If those exceeded 16 MiB, it was repeated until they had moved. The replica now halves it.
`TestDeletesThatExceedALogEntryAreHalved` tests the halving alone; no test builds such an entry.

**Tests.** `TestLargeRecordsWithoutBodiesAreCutIntoBatches`, `TestSegmentsOfAReadRangeAreCutIntoRequests`, `TestCompleteIsRepeatedBehindLargeUnmovedVersions`, `TestReplyMayExceedAFrame`, `TestLargestMessagesOfTheWalkFit`.
