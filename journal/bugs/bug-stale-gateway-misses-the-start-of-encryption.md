# Open: a stale gateway stores a plain body after encryption has begun

**Found by** a model's [review](../reviews/routes-and-encryption.md), and then reproduced in memory.

**How it shows.** A node's link to the control leader fails, with no tunnel, before an existing cluster begins to encrypt. `encryption status` says that new bodies are encrypted, and names no waiting node.
A PUT through that node without an encryption header then gets 200, and its body is plain on the drives. That breaks a [guarantee](../../docs/guarantees.md). Nothing is lost.

| Question | Observed |
|---|---|
| Does a response claim encryption? | No. Neither the PUT nor a HEAD has `x-amz-server-side-encryption`. |
| How many bodies? | One of 12 sequential PUTs. The set's reply has its settings revision, so the node fetches the settings. |
| For how long? | An idle node was still stale after 10 simulated minutes, in 3 of 3 runs. |
| A PUT that asks for `AES256`? | It is encrypted, because the node confirms its settings before it would refuse. |

By reading, concurrent first writes are all plain, and so is every part of an upload that such a write creates.

**Cause.** `SelectKey` returns no key and no error while the node's settings do not encrypt. A set refuses a request whose bucket or access key has changed since its authorization, and the start of encryption changes neither.

**Not fixed,** because it was reproduced after the release's code was frozen.

| Fix | Verdict |
|---|---|
| A node that has a root key, and whose settings do not encrypt, confirms them in `selectEncryptionKey` before it selects no key. | Preferred. It changes no format, and costs a round trip for each write only between that node's restart and the start of encryption. It does not cover a node without a root key that `encryption rotate` could not reach. |
| `encryption status` names the nodes that lack the activating revision, and says that new bodies are encrypted only once there is none. | Needed too, for that node. |

**Tests.** `TestKnownIssueStaleGatewayStoresAPlainBodyAfterEncryptionBegins`, an expected failure, and `TestStaleGatewayEncryptsOnRequestAfterEncryptionBegins`.
