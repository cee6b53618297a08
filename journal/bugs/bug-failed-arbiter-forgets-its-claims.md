# The successor of a quota's arbiter granted the same room again

**Found by** a model reading the quotas, and reproduced in process.

**How it showed.** A write held the room for one object. Its arbiter crashed, restarted or paused, and a second write got the same room.

**Cause.** Only the arbiter knew its claims. If it also led a set, those writes were uncommitted for as long as the election took.

**Fix.** From format version 6, a gateway keeps the claims that it holds, and tells an arbiter that an earlier one has failed. For 15 s after that, or after its own start, the arbiter polls all members before each reading.

Refusing every write near the quota until the old claims expire would be exact after a crash, but costs 15 s of 503s.

**Cost.** In those periods, each reading near a quota sends one call to each member. A member that hangs delays one reading in 10 s by 1 s.

Another model read the change. It found that a polled claim may have ended, so a write that waits 2 s for one gets 503 and not `QuotaExceeded`.

**Open.** A node that is cut off can go on deciding, and nobody learns of its claims. A change of the members moves an arbiter without a poll. An exact answer needs a lease, or claims in a log, for every write near a quota.

**Tests.** `TestClaimOutlastsItsArbiter`; `TestKnownIssueQuotaMissesTheWritesOfAnArbiterThatIsCutOff`, an expected failure.
