# Large copies deadlocked on a node with a full SSD

**Found by** a model testing multipart uploads, on real processes.

**How it showed.** Through a node with a full `catalog-dir`, a CompleteMultipartUpload that had to copy 8 parts of 65 MiB never ended. Concurrent large copies, and a large PUT beside six slow GETs, got `SlowDown`.

**Cause.** An upload with large cells needs a whole stripe in memory or in a temporary file. Without a file it waited for the stream buffers. Readers hold those too, and the Reader of a copy waits for its Writer.

**Fix.** An upload that can get no temporary file at its start uses small cells, as on a node without an SSD. One that loses that ability later waited for a budget that only such Writers held, and [now changes to small cells](bug-slow-uploads-on-a-nearly-full-ssd.md).

**Cost.** Bodies with small cells take more seeks to read.

**Test.** `TestLargeUploadProceedsWithoutBuffersAndWithAFullSSD`.
