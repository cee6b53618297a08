# One bad URL of three stopped a site

**Found by** models that tested two sites on real processes. The causes were in `replication/site_client.go`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One paused node stopped all replication for 60 of every 70 s. | After a penalty of 10 s, the URL got real requests again. | A URL that has failed is tried last until it answers a probe. | `TestSilentURLGetsNoMessageUntilItAnswers` |
| PutBucketReplication with a timeout below 60 s never succeeded. | A caller's timeout recorded no failure, and the remaining attempts moved the round robin back to the silent URL. | The attempts stop with the context, and a request that is given up after 10 s counts as a failure. | `TestPairingThatTimesOutOnASilentURLSucceedsWhenRepeated` |
| A URL that led to another server failed every comparison, and a scan stayed at 0 keys. | Its 4xx caused no penalty and no retry. | An answer without the site's cluster ID is a failure of its URL. | `TestURLOfAnotherServerIsSkipped` |
| Until the first request to a silent node had timed out after 60 s, that URL still got its turns. | Only a failure made a URL suspect. | `peer.URLSelector`, which [an import](bug-import-waits-for-a-silent-url.md) uses too, replaces the penalties. Requests go only to URLs that have just answered, and are repeated elsewhere after 10 s without any answer while another URL answers. | `TestRequestToAURLThatFallsSilentIsRepeatedElsewhere`, `TestSlowRequestToAURLThatAnswersIsNotRepeated` |

**Cost.** While it has requests for a site with several URLs, each node probes each silent URL once a second. The first request after 3 s without any takes one more round trip.

Another model read the first three fixes, and found no defect. It noted that another cluster's refusal in the last attempt hides an earlier timeout, as any refusal did before; a pairing then asks the site for its state.

A stream is not cancelled, because on a saturated link it can starve the probes of its own URL. It holds up only its key, until the stall timeout of 60 s.
The CLI keeps its own code for the same rule: it must ping directly before each command, because a paused node would execute that later.
