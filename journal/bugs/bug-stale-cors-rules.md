# A stale gateway answered with former CORS rules

**Found by** a model that read which answers use the gateway's settings.

**How it showed.** A node lost its link to the control leader, and the bucket's allowed origin was replaced through another node. A GET through the first still had
`Access-Control-Allow-Origin` for the removed origin. A browser sends a presigned GET without a preflight, so the page could read the reply.

**Cause.** Only [a preflight](bug-upload-in-recreated-bucket.md) confirmed the settings. Other requests took the headers from the node's copy.

**Fix.** Every request to a bucket that has an `Origin` header first confirms the settings with the control leader or any set. It gets 503, without effect, if none answers within 5 s.
This needs no format version. The revision in the sets' replies, which [`x-amz-expiration`](bug-stale-expiration-header.md) uses, was rejected: errors and listings lack it, and so does format version 3.

**Cost.** Consecutive GETs with `Origin` took 23 ms instead of 1 ms, because a node's fetches are shared and 20 ms apart. Without the control leader, they took 110 ms. Other requests are unchanged.

**Tests.** `TestStaleGatewayAppliesCurrentCORSRules`, `TestCrossOriginRequestNeedsConfirmedRules`.
