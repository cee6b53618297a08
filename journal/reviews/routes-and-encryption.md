# A model's check of every route, and its review of encryption and the console

A model that wrote none of policies, STS, encryption or the console made this check. It took the expected answers from the manual and from what it knows of AWS's reference, which it did not open.
It had read the product's table of actions by then, so the test is independent of that table's code, but its author was not blind to it.

## The check

[`test/access`](../../docs/internals/testing.md#access) runs on complete nodes. The earlier table test in `s3api` has one simulated set and one request for each operation, with a signed header.
It has no version IDs, bypasses or web identities, and does not look for effects.

**No refused principal read or changed an object or a setting.** Eight disabled guards each fail the test, in `make test-mutations`.

| Finding | Outcome |
|---|---|
| A node that had missed a revocation still answered the console's `GET api/session`, with the key's own permission and limits. | Fixed in 24b63b6e. |
| An unsigned request can neither bypass governance retention nor release a legal hold, whatever the policy. The manual did not say so. | It does now. |

The check does not cover these:

- Most routes of the admin API and between sites get an incomplete body, so an allowed principal only shows that it passes the authentication. `execute`, `create-key` and a site's `messages`, `stream` and `settings` have real effects.
- RestoreObject names a version that is not tiered.
- No command disables a key, so the nearest cases are expired and revoked ones.
- Requests go to a node's handler, without a socket or TLS. The node-to-node port is outside the check.

## The review

| Code | Finding | Outcome |
|---|---|---|
| `encryption status` | It named a replaced root key again whenever a node or a set did not answer. | Fixed in 43147a64. |
| The same | Before `encryption rotate`, with the new key on every node, it said that no other root key was needed. An operator who then deleted the old one would have lost every body. | Fixed in f303dd37. |
| `s3api/encryption.go` | CreateMultipartUpload took the bucket's default key after its last decision. A stale gateway that had just confirmed its settings then used the previous default, without the promised 503. | Fixed in 86d21888. |
| `site sync` | It copied the default encryption in one change with the policy. A site that lacked the named key got no policy, public access block or quota, and the item's name gave no hint. | Fixed in 9aa74e2b. |
| The console's JavaScript | The lists of failed and lost versions showed a key's bidirectional controls raw, and no list showed a zero-width space. | Fixed in e1216940. The list of lost versions has no test of that. |

No defect was found in the batches of `rewrapEntries` and `replaceLockedSecrets`, nor in `encryption/`, `iam/`, `sts/` and `auth/authorize.go`.
The console makes only text nodes and attributes from users' text, and each link is a fragment, a presigned path or a node's address.

Left as it is:

- In a notice of the console, text between two backticks becomes `code`, also within a key.
- A node that has missed the start of encryption stores plain bodies until it learns of it. The manual now says so. [Reproduced](../bugs/bug-stale-gateway-misses-the-start-of-encryption.md).

A second replacement of the root key, before the first had ended, made `encryption status` forget the oldest key. The review left that too, but with a further fault it could lose bodies. It is [now refused](../bugs/bug-second-root-key-replacement.md).
