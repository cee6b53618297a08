# Stored retries: an SDK's first attempt cannot follow its second

**Problem.** [Confirmations](late-writes.md) rest on the gateway seeing its client's close. Behind nginx it does not: with one node paused,
boto3 returned 200 for A, after a retry, and 200 for B, and then A replaced B. A partition can lose a close in the same way.
Without a close, only something that the client sends can tell an abandoned request from a slow one.

## What clients send

| Client | How it was checked | Attempts of one call |
|---|---|---|
| botocore 1.43 (boto3, aws CLI) | `endpoint.py`, `handlers.py`; a run | One `amz-sdk-invocation-id`; `amz-sdk-request: ttl=...; attempt=N; max=M`. Each is signed anew. |
| aws-sdk-go-v2 1.51 | `aws/retry/middleware.go`; a run | The same. It corrects its clock between attempts, so a retry can be signed *before* its first attempt. |
| aws-sdk-js v3 | `retryMiddleware.ts`; a run | The same. Its presigner deletes both headers. |
| AWS SDK for Java 2 | `ApplyTransactionIdStage`, `RetryableStageHelper`; not run | The same. Early releases send `amz-sdk-retry` in place of the number. |
| rclone 1.73 | a run | It has both headers, but repeats an upload itself, as a new call with `attempt=1; max=1`. I had counted it as safe until the test ran it. |
| mc, s5cmd, aws-sdk-js v2 | a search of minio-go and of aws-sdk's `lib`; a run | Neither header. |

So the rule has three conditions beside the number:

- **The call's identity includes its method, path and query.** A client that sends one ID with all parts of an upload does not block itself.
- **A request that is signed over 30 minutes after a retry is a new call.** A client with a constant ID then gets 503 only until its own attempt number catches up.
  The limit cannot be zero, because of the clock corrections.
- **Presigned URLs and forms have no attempt.** Their signature can be seven days old, so nothing bounds how long a retry would have to be kept.

## Handoffs

A set under overload can store millions of retries a day, and an operator then adds a pool.

| Option | Why not |
|---|---|
| Put them into the output of the seal | They would pass through the control group's log, without a bound. |
| Hand over the newest, and refuse whatever is older than the rest | One client with a fast clock would make the new owner refuse everybody for 15 minutes. |
| Copy them before the Acquire | The slots would be unavailable meanwhile, for reads too. |
| Make them records, which the walk moves | Every SDK write of a move's first half hour would read the source. It also needs a new kind of record in the counters, listings and tombstones. |
| **Name the sources in the handoff, copy in the background, and ask the sources until then** | Chosen. Its cost: if a source fails between the seal and the copy, SDK writes of its slots get 503 for up to 40 minutes. |

None of the others was built.

## The lookup

Each SDK write needs a lookup when it is applied, and a versioned put needed none. `BenchmarkApplyPutWithAttempt` against `BenchmarkApplyPut`, alternating, on a busy machine, in us:

| | With attempts | Without |
|---|---|---|
| A lookup for each write | 12.3; 15.5; 19.8 | 7.7; 8.9; 8.2 |
| Behind a table in memory, of the latest horizon by 16 bits of the call | 5.3; 6.1; 6.2 | 5.6; 5.0; 5.5 |

The table needs no scan at start-up: it starts at the stored horizon of the whole set, and so is without effect for the first 40 minutes.

## Bucket changes

The first attempt of a retried PutBucketVersioning could suspend versioning after its client had enabled it again, and a delayed CreateBucket could bring a deleted bucket back.
These changes are rare, so the control leader simply refuses a stale one, and needs no queue. An update compares its bucket's revision. A deleted bucket has none,
so a creation or deletion is compared with the history of bucket changes.

Deriving the operation ID from the invocation ID would have needed no new state. But a client that uses an ID again would then get 200 for a change that was never made.
The retries have a list of their own, bounded by count, because the control state is one document. In the history itself, 2,000 ordinary creations would push a retry out, and its horizon would then refuse everybody.

## Clocks

The 24 hours go by the leader's clock. A leader that is a day ahead refuses its set's SDK writes, with both times in the message, and purges its retries.
Refusing by the latest purged horizon would need no clock. But a cluster whose clocks had once been a year ahead would then refuse SDK writes for a year.

## nginx

With one node paused, on real processes:

| Client | Proxy | f5cd6ea | Now |
|---|---|---|---|
| boto3, 8 keys, read timeout 3 s | nginx | 3 replaced | none; 4 were retried |
| mc, 15 uploads that were interrupted at the paused node, each followed by another write | nginx | not run | **13 replaced**: all of 4 MiB and more |
| the same | HAProxy | not run | none |
| 10 uploads each of boto3 and mc and 5 of the aws CLI, during a decommission with another node killed | nginx | not run | 3 of mc's 4 interrupted ones; none of the others |
| the same | HAProxy | not run | none |

So the configuration for nginx is no longer shipped. Reads and other clients' writes still work behind it, but no test checks that any more.
