# Policies and sessions

## The problem

HLS did not play unless each segment was presigned, and a key that could upload could also hide masters. A policy must hold on every node once its change has returned, while requests
still need no control group. The sets' entries are limited to 10 MiB, and 10,000 buckets can have 200 MiB of policies.

## Decisions

Only the chosen options were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| How a set learns that a decision is stale | The request's existing settings revision is now the one that authorized it. The set compares it with the revision of the principal's entry, and with one number in the bucket's. An ordinary request got no new byte. | Policies in the sets exceed the limit. A revision for each policy in the request is equivalent, and longer. The revision of the whole bucket would make each change of a tag or a CORS rule reject requests. |
| Keeping the body | The catalog client asks a `catalog.Authorizer` before each attempt. It evaluates only if the node's settings are another value than before. | Repeating the handler needs the body again. |
| Values that are not known yet | Three-valued evaluation. An undetermined request may only look a version up; any other call to a set fails. | Authorizing after the body is read lets anyone send 5 GiB. Reading tags first costs a round trip for policies that name none. |
| Stored tags and a write | The gateway reads the version, and the entry applies only to that sequence and revision. | Evaluating in the set needs the policy there. |
| Where a bucket's policy lives | In the bucket's entry, whose zero value blocks public access. It gets the ordering, retries and deletion of bucket changes, and old buckets are blocked without a migration. | A kind of its own would save copying 20 KiB on a change of tags. |
| The sealing key | One for each role. Removal and rotation are then a change of one principal, and need no third check. | One for the cluster needs generations in every request, and its rotation ends everyone's sessions. |
| Revoked key IDs | The last 10,000 stay, and those of admin keys. The revision makes a reused ID safe. | Forgetting at once lets a deployment script restore a revoked key with its old secret. Operators' commands and an override's scheduled revocations still name only an admin key's ID. |

Where AWS is lenient in a way that hides a mistake, poolstore refuses or denies: a Deny that can match no resource, a Deny on stored tags for a PUT or DELETE, a role without a claim, and
public statements for keys while `RestrictPublicBuckets` is on. `${...}` variables are limited to three that the client cannot choose.

mc cannot remove a public access block, so `mc anonymous set download` fails on a new bucket. Recognizing mc, or blocking nothing by default, would make a typing error public. The error names the one command that is needed.

## Cost

The target is at most 5% more CPU time for a request, with 10,000 buckets that each have a policy. In both benchmarks the key has a policy too, each bucket's has four statements, and each request picks a random bucket.

All runs shared their machine with other work. The first ones gave 3 to 6%; [packed policies](#packed-policies) met the target in their one complete run.

`BenchmarkPolicyCost` in `test/s3` loads two clusters at once with 1 KiB objects. A GET costs about 150 µs, and a PUT 400 µs. The profiles' figure is the added share of `auth.Authorize` and of the collector's marking.

| Build | PUT, mean of each run | GET, range of the rounds | Profiles of one run: GET | PUT |
|---|---|---|---|---|
| First, three runs | +6.5, +5.9, +7.0% | -15 to +19% | 4.8 + 1.8% | 1.9 + 0.8% |
| A Deny's conditions first, and needless Allows skipped; one run | +5.2% | -15 to +13% | 3.4 + 2.5% | 1.8 + 0.7% |
| 81e418b8, on 12 cores that ran nothing else; one run | +3.5% | -14 to +7% | | |

The two clusters differ by more than their policies, since a GET was often cheaper with them. Half of a PUT's difference is not explained by the profiles.
`BenchmarkAuthorization` in `internal/s3api` times authorization alone. In one run of the first build, a GET's took 2.2 µs without policies and 8.8 µs with them, and a PUT's 2.7 and 12.1 µs.

The time is spread over the first reads of a parsed policy's many small allocations, which suggests cache misses.

### Packed policies

The two clusters now exchange their roles halfway, which cancels their difference. The key has the `write` permission in both. That showed the GET, not the PUT, to be over the target.
A parsed policy was about 20 allocations with pointers. It is now one string beside its text (1277b05f). In the order of the runs, on 12 cores with the drives in memory:

| Build | GET | PUT | Other work on the machine |
|---|---|---|---|
| Before | +6.2% | +3.9% | on other cores |
| Packed | +4.6% | +2.8% | on other cores |
| Before | +5.0% | +2.9% | on the same cores |
| Packed | +6.1, +1.3, +23.8% | +4.7, +4.8, +18.9% | on the same cores. These are its first rounds; it hit a time limit before the exchange. |
| Before | +6.4% | +2.9% | on the same cores |

**One complete run is thin evidence for a margin of 0.4 points,** since the earlier build's runs span 1.4. A GET still takes about 6 µs more. It allocates four times for its policies: the resource's ARN,
a variable's expansion twice, and the client's address, which is printed and parsed again. No profile was taken after the change.

Rejected on paper: sharing equal conditions between policies helps only those from one template, and flat arrays with indexes leave nine allocations.

## What failed

- **A policy could widen an `append` key to lifecycle rules,** with which it could expire everything. I had kept only the set's check of the write itself. A model's review found it; `append` is now an upper bound.
- **A public HTML object shared the console's origin,** and so its session storage. A model's review found that too. It now gets a sandbox.
- The first table test of routes sent invalid bodies. A stale gateway answered `MalformedXML` before any set could correct it, which looked like access. The test now sends valid requests to a gateway that has missed the policy.
- The first test with two OIDC users let the second in: the AWS CLI caches a role's credentials in the home directory, whatever the token.
- A test passed an empty directory to its cluster, and 1,290 files reached a commit. The review caught that before the merge.

## Left open

- A session cannot be ended alone, except by a Deny on its subject or name.
- A denial costs a confirmation, shared by a node's waiting requests. A flood of unsigned requests therefore keeps one call from each node at the control leader.
- The console shows neither policies nor roles. An import names a source's policy, and does not copy it.
