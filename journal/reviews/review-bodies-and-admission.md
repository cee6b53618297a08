# Review of the body paths, admission and relays

A model that wrote none of the code read it for interleavings that lose, duplicate or hide a version, for races, leaks
and starvation, and for breaks of the rolling upgrade from c9eed71. The last commit covered is 549dc52.

The scope was the changes in [leaders-and-bodies](../leaders-and-bodies.md), [admission](../admission.md) and
[relays](../relays.md), and six others: the pause (121a357), run measurements (6d1e413), the pool plan (62d1fcc), the
planner (90b1e10) and read pins (7e5c929, 38b66db). It excluded source reads, the walk's log entries, the importer,
overrides and the HTTP fast path. No cluster of real processes was run, so the verdict on upgrades rests on reading
both releases.

## Defects, all fixed

| Defect | Evidence | Fix |
|---|---|---|
| A spooled PUT that was cancelled during a handoff tried again, and refilled the buffer that the local Packer still held. The journals and the body cache could then give one stripe two contents. After a partial flush and a repair, decoding could corrupt other bodies. | `TestCancelledPutDoesNotRefillItsBufferAfterAHandoff` shows the refill. The corruption is inferred. | 48c0793 |
| One deadline (b5553c8) covered both the wait for a replay buffer and the appends. Under overload each body got its buffer just before it expired. | In simulated time, at twice the capacity, 0 of the last 40 PUTs were stored: 23 before that commit, 17 after the fix, of about 20 sustainable. The test sends 80 bodies of 16 MiB, and is not kept. | 9779074 |
| A gate whose queue exceeded a second served it in the order of arrival. | `TestRepairKeepsItsShareBehindALongQueue`: behind a move, a critical repair got 0.5% of the floor. | 04b9c1f |
| A drive refused all background requests once any class had filled half of its queue. A move repeats a refused write, but a repair fails. | `TestQueueOfOneClassLeavesRoomForOthers` | 2447e89 |
| A delegated write of stripes was never promoted. | Reading; the fix has a test. | 48c0793 |
| A retired extent that waited for its flush did not notice a lost holder. | Reading; the fix has a test. | 48c0793 |
| A delegate took a write's length from the bytes that it received, so a gap would have been reported as written. | Reading. No way to reach it was found. | 48c0793 |

## Open

These were found by reading. They cost time, and no data.

- A relay that answers its gateways but cannot reach the leader holds their calls until its connection times out after
  5 s. They try it again 20 s later.
- During a rolling upgrade, old and new sources find separate coordinators, so a fixed throttle can admit twice its
  rate. An old worker under a new leader, and the repairs that a new leader gives an old member, are not paced.
- The two background flushes that a packer has started notice a lost holder only when they get their memory.
- Each part of a spooled body has its own timeout, so a body of several parts can outlast a client's 30 s.

## What held

| Suspicion | Why it fails |
|---|---|
| A paused relay delivers a write after the gateway has repeated it, even to a restarted leader. | The gateway first cancels the request ID in the set's log. |
| A relay turns an unknown outcome into "not sent". | A lost connection on either hop stays `ErrConnectionLost`. A handler's own `ErrNotSent` loses its identity, also at a delegate. |
| A delegate that was cut off writes late. | The extent closes at its acknowledged length, the journals keep the tail, and repair fences the files. |
| A selective release drops bytes early or never. | It follows the sync of all shards, and the last one goes to every recipient. |
| Zeros overwrite a batch, or confuse c9eed71. | They lie past the file's end, and are synced before a batch replaces them. Readers skip a block without the segment's header. |
| A stale holder index or tail lookup gives wrong bytes. | It only chooses whom to ask first, and an offset has one content. |
| Connections by class reorder a close and an append. | Both use the clients' connection for the body's size. |
| New fields or methods reach c9eed71. | Relays, Packer methods, the pause and measurements wait for format version 3. The frame's hint was a reserved byte, and permits keep their fields. An old leader refuses the pool plan, which changes nothing. |
| The planner's passes do not end. | Each lowers the imbalance by 1.5% of all data, or is the last. |

## Changed tests

None hides a defect.

| Test | Verdict |
|---|---|
| The throttle's controller, stream and repair tests are deleted. | So is their code. The gate's tests cover the floor, the shares and a node without clients. Only a benchmark now checks the clients' latency end to end. |
| `TestStagedStripesGoToOneDriveAtATimeUnlessWritersAreAhead` is replaced. | That pacing is gone. The new test asserts the class of every request. |
| `TestDelegateThatIsCutOffLosesNothing` waits 10 s instead of 4. | It follows the 5 s for which staged stripes wait for a member. |
| `TestOldLayoutIsRewrittenOnHardDisksOnly` scrubs 10 times instead of 3. | A hard disk is now recognized after 16 operations. The assertions are the same. |
| `TestEveryNodeCopiesAPartOfAHugeBody` first waits 3 s. | A leader with clients takes no copies, by design. |
| The mutation that releases staging early has a new location. | It still precedes the write. It was read, not run. |
| The estimate of a decommission is 688 MB/s instead of 1,761. | It follows the model's measured constant. |
| Waiting versions are no longer failed versions. | The run must still report failure, with the same count. |
| The audit lines name their rule, and three sleeps became conditions. | These are stricter. |

## Race detector

With `-race -short`, it reported nothing in admission, rpc, drive, throttle, extent and its subpackages, objects,
repair, migration, catalogserver, catalogclient and s3api. The runs were at commits from 3fcc7b5 to b5553c8. Without
`GOMAXPROCS=1` the detector itself crashed in objects and migration, as the Makefile warns; both pass with it.
