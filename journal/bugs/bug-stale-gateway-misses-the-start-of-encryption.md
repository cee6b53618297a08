# A stale gateway stored a plain body after encryption had begun

**Found by** a model's [review](../reviews/routes-and-encryption.md). Another model showed the same for a rotation, with a paused node on real processes.

**How it showed.** A node missed the start of encryption or a rotation. The command had returned, and the node's next PUTs stored plain bodies, or used the previous generation.

**Cause.** A set refused a request only if its bucket's policy or its principal had changed. The activation of a key changed neither, and was reported before any set had it.

**Fix.** An activation raises [the fence](bug-fencing-was-opt-in.md), and its key stays pending until every set has that. A gateway whose key has been replaced starts the request again, or answers 503 if it has read the body.

An upload that began on a current node before the rotation must not fail, but it reaches the set with the same old key.

| Option | Why not |
|---|---|
| Refuse both | Every rotation would fail the uploads in progress. |
| Confirm the settings before each PUT | A round trip for each write. |
| Compare the arrival with the time of the activation | It needs two nodes' clocks. |
| **A node that sees an activation asks the control leader once. If the key is still pending then, the requests that arrived earlier precede the end of the rotation.** | Chosen. |

An import's worker confirms its settings before each batch, because no set fences the cluster's own writes. That has no test.

**Cost.** `encryption rotate` and `create-key` take a second and one wait for the archives more. A stale node's first PUTs get 503. It needs format version 6.

**Tests.** `TestStaleGatewayStoresNoPlainBodyAfterEncryptionBegins`, `TestStaleGatewayCreatesNoPlainUploadAfterEncryptionBegins`, `TestRotationRefusesOnlyTheUploadsThatBeginAfterItOnAStaleNode`.

A model that tested this on real processes found two more faults.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The refused PUTs of a paused node left their plain bytes in shards and journals. | A set refuses only the commit. | A node that has a root key, and would store a plain body, first confirms its settings. Until encryption begins, that costs a round trip for each PUT. A node without any root key [holds a lease](bug-node-without-a-root-key-stores-plain-bytes.md). | `TestStaleGatewayStoresNoPlainBodyAfterEncryptionBegins`, which now expects 200; none for a replica |
| A PUT that spanned two activations got 503. | A node kept one sighting. | It keeps those of 16 activations. | `TestRotationRefusesOnlyTheUploadsThatBeginAfterItOnAStaleNode` |
