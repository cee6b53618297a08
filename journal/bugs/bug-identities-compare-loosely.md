# Identities compared loosely, and passed to namesakes

**Found by** models testing OIDC and roles on real processes, and by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A claim `Sub` opened another person's prefix. | go-oidc decodes with `encoding/json`, which ignores letter case. | A token with a claim that folds to `iss`, `sub`, `aud`, `exp` or `nbf` is refused. Checking those claims again ourselves would repeat the library. |
| A 64-bit claim matched its neighbour and not itself. | It was decoded as a float. | Numbers keep their text. |
| An address without `email_verified` counted as verified, and `azp` was ignored. | | The first needs `true` to match a role. It still names the person in the audit log: the test with Glewlwyd, which omits the claim, showed only an opaque subject otherwise. `azp` must be the client ID, unless the role requires another. |
| A new role had a removed one's grants in a bucket's policy. So had a key after 10,000 revocations, and old roles trusted a new provider. | Policies and roles hold names. | The name is refused while anything still grants to it. Binding IDs instead would change the stored policies, which are also copied to a second site. |
| The path of a webhook's URL, which can be its secret, was in logs and shown to a metrics key. | Only the query was removed. | Only the scheme and host are shown. |

**Cost.** Creating a key or a role searches the text of every bucket's policy.

**Tests.** `TestClaimsCompareExactly`, `TestNamesakeInheritsNoGrantOfABucketPolicy` and `TestWebIdentityNeedsAValidTokenWithTheClaimsOfItsRole` failed first. The webhook's test has the secret in its path too.
