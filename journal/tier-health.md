# Tier health and the scrub of remote objects

## Problem

With the tier paused, a GET waited 120 to 240 s: a stall timeout of 60 s, three attempts in the SDK, and two in the body
reader. `status` said healthy throughout. A remote object that was gone gave a retryable 503, and nothing looked for such objects.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What is the verdict on a tier? | A count of failed requests; a probe | A probe. Requests fail for reasons of their own, such as a client that leaves, so a failure only asks for a probe. |
| What does the probe do? | Write, read and delete; read a missing key | Read a missing key. A crash between the write and the delete leaks an object, and a versioned bucket keeps each one. `NoSuchKey` proves the network, the credentials and `s3:ListBucket` at once. Failing writes show as failing lifecycle actions instead. |
| Who probes? | Every node; every set's leader; the control leader | The control leader, and any node whose request has failed. 1,000 nodes would send 2.9 million requests a day. |
| Reads while it hangs | Refuse all until a probe succeeds; let a few through | Four for each node. Refusing all would give 503 for seconds after a recovery. |
| A missing key without `s3:ListBucket` | Tell it from a revoked policy by writing a test object; require the permission | Require it. The test object costs three requests for each doubt, and can leak. |
| The answer for a lost object | 404, 500, 403 `InvalidObjectState` | 403. The version exists, so 404 is a wrong answer, and clients retry 500. |
| The scrub's request | HEAD; a listing; GET of the last byte | GET. A HEAD has no error code and succeeds for an archived object. A listing is 1,000 times cheaper, but remote names are random, so matching them with records needs a sort of 200 million names. |
| Retrying an upload | Parts only; whole objects too | Parts only. A first attempt that arrives after the second has succeeded and the object was deleted would leak it. |

The list of lost versions is stored in the set as properties, because a report must outlast a leader. An entry follows its key
to a new owner, because the set that found it may be retired.

The mock answers a range past the end with a bare 416, where S3 sends `InvalidRange`. The first scrub test therefore counted a
truncated object as skipped. The client now looks at the status.
