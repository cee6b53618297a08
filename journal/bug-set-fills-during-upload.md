# Open: a streamed PUT gets 503 if its set fills meanwhile

**Found by** a model reading the journal.

**How it shows.** More than m drives of a set lose their free space during a streamed PUT. The PUT gets 503 although another pool has room. It stores nothing, and a retry succeeds.
An upload of a known size claims its space first, so this takes another program's files or a reduced quota. Up to m such drives are written around (`TestStreamedPutContinuesWhenAsManyDrivesFillAsTheParity`).

**Cause.** The gateway has consumed the body. It can continue in another set only after `Writer.Finish` has made the first bytes readable, and the full set cannot take that write.

**Not fixed.** The writer would have to give back the bytes that it has not stored. That changes the write path, and was not attempted.

**Test.** `TestStreamedPutContinuesInAnotherSetWhenItsSetFills`, an expected failure.
