# A GET of a deleted version was cut short after its gateway paused

**Found by:** a model testing pauses.

**How it showed:** A client was reading 100 MB when the version was deleted and the gateway paused for 13 s. The response ended early.

**Cause:** Four gaps. A reader's pin lasted 10 s. It was only in the leader's memory, so a new leader dropped the extents after 2 s. The
first pin was sent a second into the read. And a read of a deleted version was never retried, so a request that timed out during the pause
ended it although its bytes were there.

**Fix:** Before the first byte of a response that needs more than one block, the gateway leases the extents at every voter. A lease lasts 75
s, is renewed every 10 s and is released at the end. A failed read of a deleted version is repeated once. Builds without the request refuse
it harmlessly, so it needs no format version. A lease must end, because a paused gateway cannot be told from a lost one; it outlasts the
minute after which clients give up.

**Cost:** Two small calls to each voter and one round trip for a GET of more than about 1 MB for each data drive. After a node is lost, the
extents that it was reading are freed up to 75 s later.

**Test:** `TestReadKeepsItsExtentWhileItsGatewayIsSilent` and `TestReadOfADeletedVersionIsRetried` in `internal/objects`.

**Still open:** a gateway that is silent for over 65 s loses the GET. `TestKnownIssueReadLosesItsExtentAfterALongPauseOfItsGateway` is expected to fail.

**Accepted,** not fixed. [Guarantees](../../docs/guarantees.md#fault-model) states the behaviour, and `TestLeaseOfAReadEndsAfterALongPauseOfItsGateway` replaces the expected failure.
