# A stale node without a root key stored plain bytes in an encrypted cluster

**Found by** the model that fixed [the same for a node with a root key](bug-stale-gateway-misses-the-start-of-encryption.md).

**How it showed.** An operator began encryption with `encryption rotate` while one node, which had no key yet, was cut off or down. That node's next PUT got 503, and left its plain bytes in journals and shards.

**Cause.** A set refuses only the commit. Only a node with a root key confirmed its settings first.

| Option | Why not |
|---|---|
| Confirm before each plain body | A round trip to the control leader for each PUT of every cluster without encryption. |
| Begin only when every node answers | One dead node would keep all new bodies plain. |
| The drives refuse the bytes | The stale node can be a packer or a member itself, and it must still move old plain bodies. |
| The leader's poll renews a lease | A poll can wait in the socket of a paused node. |
| **A confirmation is a lease of 30 s, and the first key waits until no lease is left** | Chosen. |

**Fix.** `Agent.MayMissEncryptionStart` decides for S3 and for replication. An import confirms each batch anyway. Nothing that is stored or sent changes.

**Cost.** A node that takes plain writes asks the control leader once in 20 s, in the background. The first PUT of a node that has not asked for 30 s waits for that round trip, or for 100 ms and a set's if the leader is down.
The start of encryption takes 31 s more if a node is down. A machine that is suspended, so that its monotonic clock stands still, can outlive its lease.

**Test.** `TestStaleGatewayWithoutARootKeyStoresNoPlainBodyAfterEncryptionBegins`.

Another model read the change, and found no fault.

**A regression,** found by CI: that confirmation gave up after 5 s, while a write waits 10 s for its set. So the first PUT of an idle node got 503 in an outage that it had outlasted before.
It now waits 10 s too. `TestSetWithItsParityDownSurvivesARestart` had failed in 299 of 300 runs.
