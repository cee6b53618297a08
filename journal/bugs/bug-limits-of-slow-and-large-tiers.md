# Slow links, slow archives and large tiers delayed work without a limit

**Found by** a model that read the code.

| Promise | Cause | Fix | Test |
|---|---|---|---|
| A scrub every 30 days | At 100 requests a second, 2.1 billion objects took 243 days. | A set spaces its requests so that they fit in 15 days. It still sends one at a time, so at 50 ms each it checks 52 million objects in 30 days. | `TestScrubOfManyObjectsFitsInItsInterval` |
| Transitions at 4 KiB/s | The kernel accepted up to 4 MiB of a body at once. Sending that showed no progress, so the stall timeout of a minute ended the request. | `TCP_NOTSENT_LOWAT` limits the unsent bytes to 128 KiB. | `TestConnectionQueuesFewUnsentBytes` |
| Jobs start in order | Under a lowered limit, a large upload needed an idle queue, and the small ones kept refilling their share. | The oldest job starts if its class is idle and the others are within their shares. | `TestLargeJobStartsInItsTurnUnderALowWeightLimit` |
| A slow archive only costs time | An intent of a small body allowed 18 s for its archiving, in every attempt. | After a wait of over 8 s, later intents last twice that wait longer, up to 10 minutes. | `TestSlowArchiveOnlyDelaysSmallTransitions` |

A proxy that buffers a body for over a minute still looks like a stalled tier.

**Not changed.** A store that keeps the versions of a deleted object without adding a marker leaks them. Finding those would cost a listing for each delete.
