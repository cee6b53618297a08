# One bad URL of three stopped a site

**Fixed, except for one stall of 60 s when a node falls silent.**

**Found by** models that tested two sites on real processes. The causes were in `replication/site_client.go`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One paused node stopped all replication for 60 of every 70 s. | After a penalty of 10 s, the URL got real requests again. | A URL that has failed is tried last until it answers a probe. | `TestSilentURLGetsNoMessageUntilItAnswers` |
| PutBucketReplication with a timeout below 60 s never succeeded. | A caller's timeout recorded no failure, and the remaining attempts moved the round robin back to the silent URL. | The attempts stop with the context, and a request that is given up after 10 s counts as a failure. | `TestPairingThatTimesOutOnASilentURLSucceedsWhenRepeated` |
| A URL that led to another server failed every comparison, and a scan stayed at 0 keys. | Its 4xx caused no penalty and no retry. | An answer without the site's cluster ID is a failure of its URL. | `TestURLOfAnotherServerIsSkipped` |

**Cost.** While it has requests for the site, each node probes a failed URL every 10 s.

Another model read the fix, and found no defect. It noted that another cluster's refusal in the last attempt hides an earlier timeout, as any refusal did before; a pairing then asks the site for its state.

**What stays open.** Until the first request to a silent node has timed out after 60 s, that URL still gets its turns, and the keys of those requests wait.
The intended fix is to send only to URLs that have just answered, as [an import does](bug-import-waits-for-a-silent-url.md), and to repeat a request elsewhere once its URL fails a probe.
Cancelling by probe alone was rejected on paper: on a saturated link it would cancel every long stream. Expected to fail: `TestKnownIssueSilentURLStallsReplicationUntilItsFirstTimeout`.
