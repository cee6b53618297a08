# Open: a streamed PUT gets 503 if its set fills meanwhile

**Found by** a model reading the journal.

**How it shows.** More than m drives of a set lose their free space during a streamed PUT. The PUT gets 503 although another pool has room. It stores nothing, and a retry succeeds.
An upload of a known size claims its space first, so this takes another program's files or a reduced quota. Up to m such drives are written around (`TestStreamedPutContinuesWhenAsManyDrivesFillAsTheParity`).

**Cause.** The gateway has consumed the body. It can continue in another set only after `Writer.Finish` has made the first bytes readable, and the full set cannot take that write.

**Not fixed.** The writer would have to give back the bytes that it has not stored. By reading, it cannot for a body above 64 MiB: the drives acknowledge
its writes from memory, so after more than m of them have failed one, those bytes are nowhere. The gateway would have to keep all that is not synced, up to 32 MiB for each data drive.

**Tried.** Allocating the claimed space also on an SSD with ample room. The test still got 503 in 3 of 3 runs. A drive also holds at most 512 MiB for all claims, and nothing for a body of unknown size.

**Tests.** `TestKnownIssueStreamedPutDoesNotContinueInAnotherSet` is expected to fail. `TestStreamedPutStoresNothingAndCanBeRepeatedWhenItsSetFills` asserts what [Guarantees](../../docs/guarantees.md#fault-model) states.
