# Three changes without a second reader, and two changed tests

A model that wrote none of them read these. It found no loss and no wrong answer.

| Commit | Verdict |
|---|---|
| bd26c744, a drain waits for an unrecoverable extent | It only makes the drain wait longer. `isSalvaged` is set once the live bytes, read first, are all lost. A new leader lacks the flag, and so waits for another rewrite. |
| 39e39066, no event for a replaced null version | No client's delete can lose its event: `attachOrigin` never gives a request the type of a PUT. The state machine and the gateway both require format version 6. |
| 177f51e1, the confirmation waits 10 s | Every exit without a confirmation returns an error, so no plain body is stored from stale settings. With the write's own retries, a PUT can now take 20 s to fail. |

| Test | Verdict | Reason |
|---|---|---|
| `TestVersionsOfADeletedBucketArePurgedAfterARestore` | as strict | DeleteBucket now waits for a blocked archive, so the test suspends it instead, and takes the tier down to keep the remote object. Every assertion is unchanged, and it fails with the purge disabled. It had never required that the remote object exists before the release, and now does. |
| `delayNextRequest` in `lifecycle` | as strict | It no longer counts or delays GetBucketVersioning, which a remote delete has begun to send. The exact counts of the objects' requests are unchanged, and the delay cannot fall on another request than before. |
