# Following the manual, or one typing mistake, destroyed data

**Found by** models that ran the manual's procedures with real clients.

| How it showed | Cause | Fix |
|---|---|---|
| "Copy it onto itself, and delete the old version" left no version in an unversioned or suspended bucket. | Both IDs are `null`. | The steps depend on the copy's ID. A test runs them on five kinds of bucket. |
| With the recommended tier name `GLACIER`, the aws CLI skipped readable versions, and `s5cmd sync --delete` deleted their local copies. | Clients take that class for unreadable. | A new tier cannot have that name, or `DEEP_ARCHIVE`. |
| `--url http://HOST/cold --bucket cold` was accepted. Large objects were never deleted. If HOST was this cluster, a rule on `cold` destroyed other buckets' bodies. | The check sent only object requests, for which the path is just a longer key. | It completes one multipart upload, and lists and aborts another. An existing tier can be given the equivalent URL and prefix. |
| The Ansible role deleted the root key in use, if a run had installed the new key and restarted no node. | Its guard asked the nodes, which knew only the old key and so needed "no other". | `encryption status --only-root-key-file` compares with the key that will stay. The chart cannot ask the cluster, and refuses to drop the previous key during a rollout. |

**Cost.** `tier add` sends nine more requests.

**Tests.** `TestCheckTriesEveryRequestOfALargeObject` and the two of `settings/tiers_test.go` failed first. The additions to `TestTierAddRefusesABucketOfTheSameCluster`,
`TestOperatorReplacesTheRootKeyOfALocalCluster` and the role's test, and `TestManualsStepsEncryptAnObjectInEveryKindOfBucket`, were first run with the fix.
