# `tier add` confirmed a new URL while a set could still use the old one

**Found by** the simulation's new scenario `TestSettingsChanges`, in 6 of its first 80 seeds, and by a model reading the command.

**Symptom.** `tier add` succeeded while a set was partitioned from the control group. That set went on transitioning versions to the old URL, after the operator's last copy.
Separately, the gateway alone checked that a tier was unused before it accepted a URL without objects, so a first transition could commit between the check and the change.

**Cause.** The command did not wait for sets that seemed down, and nothing repeated the gateway's check.

**Fix.** A change of an existing tier is [pending](bug-setting-reported-before-effect.md) until every set has applied it. Unless the gateway has seen the cluster's objects at the
new URL, the leader checks again that the tier is unused. It suspends the transitions to the tier for that check, so that none can follow it. That needs format version 4.

The first fix froze the buckets whose rules name the tier, at any format version. A model testing it showed that a loss of the control quorum at that moment stopped all their
writes, and that the leader refused every new URL from a gateway of the previous release, which does not say what it has seen.

**Cost.** While a set is down, the command exits with 3, also for new credentials, or is refused for an empty URL.
Before `cluster upgrade` only the gateway checks the use. A first version that transitions during the command is then at the old URL, until the operator's second copy.

**Tests.** `TestChangeIsReportedOnlyOnceEverySetHasAppliedIt` and `TestLeaderRefusesAnEmptyURLForATierThatGotItsFirstVersion`, and `TestLeaderRechecksANewTierURLOnlyFromFormatVersion4`, in `internal/control`.
