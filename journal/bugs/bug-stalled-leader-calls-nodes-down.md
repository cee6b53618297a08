# A stalled control leader called working nodes down, and a removed node answered slowly

**Seen once each,** on real processes under heavy load.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `status` named 8 working nodes as down. | The leader confirmed its leadership only before its poll. If it then stalled or lost its term, every node that had not answered counted as down. | It confirms it again after the poll, and otherwise the next leader answers. | `TestLeaderThatStallsDuringAPollCallsNoOtherNodeDown` |
| A removed node took 10 s for each 503. | Only a refused dial told it of its removal, not a refusal on an open connection. It then still retried each request. | Both tell it, it retries nothing, and it refuses further S3 requests at once with the cause. | `TestRemovedNodeRefusesS3RequestsAtOnce` |

The first cause is what a test could reproduce; the original run left no log.
**Not kept:** counting the poll's timeout from the last answer. No test needed it: with round trips of 0.9 s, `status` was right without it.
