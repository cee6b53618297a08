# Concurrent DeleteObjects took a node's memory above its limit

**Found by:** a model testing overload.

**How it showed:** 1,000 concurrent DeleteObjects of 300 keys took a node with one drive to 2.3 GiB, and most of them timed out.

**Cause:** Each request ran up to 256 deletes at once, and admission counted only its XML.

**Fix:** A node's requests share 4,096 concurrent deletes, and each has two of its own, so that none waits for another. The same load peaks
at about 600 MiB, and every request succeeds.

**Cost:** While more than 16 large requests are in progress on a node, a further one runs fewer deletes at once.

**Test:** `TestConcurrentBatchDeletesShareABoundedNumberOfGoroutines` in `internal/objects`.

A model that tested the fix found that deletes for a set without a quorum each held a shared slot for 10 s, so that 200 requests got no reply
within a minute. Once a delete has found its sets unavailable, the request's unstarted deletes that need the same sets now fail at once
(`TestBatchDeleteWaitsOnceForAnUnavailableSet`).
