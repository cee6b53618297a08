# An override of the control group lost changes of access

**Found by** a model reading the procedure, and reproduced in process.

**How it showed.** The hard disks were restored from a copy. After `cluster recover control`, a key that had been revoked since the copy worked again.

**Cause.** The sets had applied the revocation, and replaced their settings by the restored ones without comparing the access keys.

**Fix.** From format version 6, a set refuses settings with an access key that it lacks although it has passed that key's revision. The control leader revokes the key again, as it recovers encryption keys; so does `set restore`, which no test covers.
Revoking the key only with the deletion hold was rejected, because the set would serve it until then.
Another model found that a second override would have revoked a key that the first had merely lost (`TestKeyThatAnEarlierRestorationLostIsNotRevoked`).

**Cost.** A set answers 503 until the revocation is logged. If it was that of the last admin key, the operator needs the cluster secret to create one.

## Policies, roles and providers

Their earlier versions returned too, because a set holds no policy.

| Option | Why not |
|---|---|
| Send the policies to the sets | 10,000 buckets can have 200 MB of them, in every replica's memory, and a role's secret must not go there. |
| Deny everything for each entry that the set has at a later revision | A change of a tag or of the root key raises that revision too. |
| **A digest of each policy in the set's summary** | Chosen. |

| What the set shows | What the leader logs |
|---|---|
| A role or provider was removed, or a provider changed | Its removal. |
| The policy of a key or bucket was deleted, or a bucket's public access was blocked or unblocked | That change. |
| Any other change of a public access block | The full block. |
| Any other change of a policy or of a role's specification | A policy that denies everything. `status` names it as `policy_lost` until it is replaced. |
| A role's secret changed | A new secret. Its sessions end. |

**Cost.** About 100 bytes for each key, role, provider and bucket in each set, at format version 6.

**What remains.** A change that no surviving set has cannot be known. Until a set has been reached, a revived key can still change settings, and a new policy replaces the lost one like any other.

**Tests.** `TestRevocationSurvivesAnOverrideOfTheControlGroup`, `TestOverrideOfTheControlGroupRevivesNoPolicy`, `TestLostChangesOfAccessAreRepeatedOrDenyEverything`. `TestPolicyChanges` simulates the loss of a denial.
