# A slow upload got 503 after a rolling restart of other nodes

**Found by** a model testing large uploads.

**How it showed.** A client paused in a PUT of 130 MiB while four of five nodes restarted, one at a time. The PUT got 503: "reading the unsynced bytes back also failed".

**Cause.** A restart ends a shard's appends. But a drive acknowledged a queued write from memory before it checked that, and refused it only when its turn came.
The writer had then released the chunk, and more than m drives had not stored it.

**Fix.** A drive refuses at once a queued write that continues no file. The writer still has that chunk, and moves to a new extent. No cost.

The same script also pauses the upload's own gateway for 19 s, and gets 503 because the extent's lease has ended. That is a request to a faulty node, and stores nothing.

**Test.** `TestLargeUploadSurvivesARollingRestart`.
