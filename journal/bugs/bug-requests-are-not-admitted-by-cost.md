# Requests were not admitted by their cost

**Found by** models that overloaded real processes.

**The rule.** Every request is admitted by its cost, at the gateway and at each node that works for it, and has a deadline. [Resource limits](../../docs/internals/resource-limits.md#overload) lists each budget.
The figures are from single runs on 8 cores of a loaded machine, so only the memory means much.

| How it showed | Cause | Fix | Now |
|---|---|---|---|
| 10,800 concurrent listings took 4.8 to 7.3 GiB, against 2 GiB. | A replica admitted every scan. Each opens 64 iterators. | `scanQueue`. The gateway also charges its calls to each set, and their rows before each further round. | 0.6 GiB |
| PUTs of 1 MiB through 9 nodes took 1.4 to 1.7 GiB, against 1 GiB. | Such bodies need no reservation, and waited in the member's memory. | A full member refuses at once, and the gateway then reserves. The transport's limit follows the node's drives. | 0.9 GiB |
| 190 slow downloads of staged versions on each node took 2.1 to 2.5 GiB, against 1 GiB. | Only frames were charged to the read budget, and pieces were allocated before the wait. | Both are charged first. | 0.9 GiB |
| Of 3,900 DeleteObjects of 1,000 keys, up to 3,690 got no response in 60 s. | A batch cost one request slot, and all advanced together. | A budget of entries, and a deadline for each batch. | no timeout |
| 5,000 buckets with a replication backlog took over 2 cores without a client. | Each runner cloned the counts of all queues, under the applier's mutex. | The counts are indexed by target. | 0.8 cores, and PUTs of 0.1 s |
| In a move, a delimiter listing took 11 s above 20,000 purged keys, and 107 s above 200,000. | The search under a prefix had no deadline, and read one key after another. | After four deleted keys it searches the versions, which needs no read for each key. A page can end inside a prefix. Listings of versions and uploads have the deadline too. | 1.5 s above 120,000 |
| Range GETs of a version with 10,000 parts took 1.6 to 2.0 GiB. | Nobody charged the record: neither the leader's replies nor the gateway's copies. | `rpc.ReplyQueue` and `admitRecord`. | 0.8 GiB |
| 9,000 GETs of 4 KiB of staged versions took 6.1 GiB, even after the third fix. | Each receives a whole piece of 512 KiB, and after a hedge three. Those waited in the members' connections and at the gateways. | `rpc.ReplyQueue` at the drives, and `admitCodedRead`. | 0.8 GiB |
| 1,350 PUTs of 8 MiB took 1.5 GiB, and only 190 succeeded. 400 lost their connection. | A body without a buffer was streamed after 2 s, so 600 streams shared the set and timed out. Several budgets were full at once. The gateway's own `SlowDown` did not discard the body. | `waitForBuffer`, and budgets that shrink while `bufferpool.IsMemoryShort`. | 0.9 GiB, and 1,100 succeed |

## Options

| Option | Verdict |
|---|---|
| A first-in, first-out queue for scans | Rejected. A page needs every set. If each of 125 refuses a different tenth, 2 pages in a million succeed. A rank from the gateway's ID and the time needs no new field, and all sets agree on it. |
| A slot for a scan that covers its barrier | Rejected. 32 slots and a barrier of 10 ms would allow 3,200 pages a second on an idle node. |
| Only a bound on the bodies that wait at a member (160 MiB) | 1,082 MiB. Each body in staging takes four times its size, so the bound is 64 MiB. |
| Sending a refused body again after a delay | Rejected. A thousand gateways would fill the member's link with bodies that it refuses. |
| Charging a record only after its lookup | 1,308 MiB. Over a thousand replies were being decoded at once. A bucket's last large record now predicts the next, for 5 s. |
| Halving the budgets of uploads | Rejected. A load that fills only one of them would be slower, with memory to spare. The shortage alone gave 1,067 MiB, and no more successes. |
| Streaming a waiting body unless another was stored in the last 2 s, or in 8 s while its set answers | 190 and 186 successes. In a burst the first takes longer, and the streams then keep it so. |
| Any number of streams once the buffers wait for slow clients | 114 to 198 successes without staging, and 369 in one run with 12 streams. An overloaded gateway also reads slowly, so the state sustains itself. |
| 503 for a batch that reaches its deadline | Rejected. Its retry would repeat the finished entries, add markers again, and could never finish either. |
| Returning only the requested span of a staged piece | Not built. Gateways of the last release cannot combine such a piece with others. |

**Cost.** A listing on 125 sets reserves 2 MiB more at its gateway. After a refusal, short bodies take one more round trip for 3 s. A request for a record of over 370 parts reads it twice if it has to wait for memory.
A batch whose entries take over 25 s, such as 1,000 deletes of one key over a slow link, gets `SlowDown` for the rest. Each reply costs four more atomic additions.

**Tests.** `TestReplicaBoundsItsScans`, `TestListingWaitsForABurstAndIsRefusedInAnOverload`, `TestOverloadedSetsAdmitTheSameListings`, `TestBodyThatAFullMemberRefusesWaitsAtItsGateway`, `TestWaitingRequestsStayWithinTheMemoryTarget`,
`TestWaitingReadsHoldNoPieces`, `TestOnlyReadsOfCodedPiecesWaitForASlot`, `TestLongRepliesWaitForTheNetwork`, `TestLongRecordsWaitForTheirGateway`, `TestLargeRecordIsDroppedWhileItsRequestWaitsForMemory`, `TestLookupsAreBoundedAfterALargeRecordOfTheirBucket`, `TestBatchesAreAdmittedByTheirEntries`,
`TestBatchDeleteInAnOverloadEndsBeforeItsClientsTimeout`, `TestCostOfIdleBacklogsIsLinearInTheirBuckets` and `TestDelimiterListingInAMoveKeepsItsDeadline`. `TestMediumBodyWaitsBehindBusyBuffersAndPassesSlowClients` and `TestBodiesAreStoredAndReadWithoutOptionalBuffersWhileMemoryIsShort` cover the uploads; no test has the shrunken queues. Half of the listings of `TestAnswersDoNotDependOnMoves` now have a deadline that has passed.

Another model read the change. It found that a drive's read held its peer's turn while it waited for the drive, which is fixed.

## Open

| How it shows | Cause | Intended fix |
|---|---|---|
| On 1,000 nodes, [listings](bug-listings-overload-a-large-cluster.md) and [writes](bug-overload-collects-at-the-slowest-set.md) above capacity cause 503s. | See those files. A partition there no longer changes the control leader again and again, and failed no request. | See those files. |
