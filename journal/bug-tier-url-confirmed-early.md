# `tier add` confirmed a new URL while a set could still use the old one

**Found by** the simulation's new scenario `TestSettingsChanges`, in 6 of its first 80 seeds, and by a model reading the command.

**Symptom.** `tier add` succeeded while a set was partitioned from the control group. That set went on transitioning versions to the old URL, after the operator's last copy.
Separately, the gateway alone checked that a tier was unused before it accepted a URL without objects, so a first transition could commit between the check and the change.

**Cause.** The command did not wait for sets that seemed down, and nothing repeated the gateway's check.

**Fix.** A change of an existing tier is [pending](bug-setting-reported-before-effect.md) until every set has applied it. Unless the gateway has seen the cluster's objects at the
new URL, the leader checks again that the tier is unused. It freezes the buckets whose rules name the tier for that check, as DeleteBucket does, so that no transition can follow it.

**Cost.** While a set is down, the command exits with 3, also for new credentials, or is refused for an empty URL. A new URL for an unused tier delays the writes to those buckets
by a few commits, or by up to 35 s if a set fails just then. In a rolling upgrade, a gateway of the previous release cannot give a tier that is in use a new URL once the control leader is upgraded.

**Tests.** `TestChangeIsReportedOnlyOnceEverySetHasAppliedIt` and `TestLeaderRefusesAnEmptyURLForATierThatGotItsFirstVersion` in `internal/control`.
