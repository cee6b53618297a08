# A stale node applied a deleted lifecycle rule

**Found by** a model testing lifecycle rules on real processes.

**Symptom.** A node missed DeleteBucketLifecycle, and later led its set without reaching the control group. The deleted rule
expired about half of 200 objects that were written afterwards. Aborts of uploads, transitions, and actions that waited for a
free slot in the executor did the same.

**Cause.** The scan used the node's copy of the settings. The set has the current revision but not the rules, and an action's entry did
not say on which revision it was decided.

**Fix.** Every action that depends on the settings is a guarded write (`catalog.Guard`). Just before sending, the node checks that the
rules are the same in its newest settings, and names their revision. The owner refuses any revision but its own. After such a refusal
the node waits up to 5 s for newer settings and checks again, so an unrelated change discards no work.
From format version 4 the guard is in the log entry. Before, the owner's leader evaluates it after a read barrier and proposes the old entry.

A digest of each bucket's rules in the set's settings would have spared the retry. It would have protected nothing before
`cluster upgrade`, and after it only once the settings had been applied again.

The other actions were read for the same mistake. The expiry of a restored copy, the abandonment of an intent and the abort of an
upload in a deleted bucket depend only on the set's own state, which their entries check.

**Cost.** Five opcodes in format version 4. Before it, one read barrier for each action, and a change that commits between the barrier and
the proposal is missed. A node with old settings performs no action. In a rolling upgrade, a leader of the previous release refuses
the actions of upgraded nodes, which delays those of keys that are moving to it. A change of a bucket's rules discards its uploads in flight.

**Tests.** `TestStaleNodeAppliesNoDeletedRule`, `TestRuleThatIsDeletedDuringAnUploadTransitionsNothing` and
`TestUnrelatedChangeOfTheSettingsKeepsAnUpload` in `internal/lifecycle`, each at both format versions;
`TestGuardsOfLifecycleActionsHoldAtApply` in `internal/catalog/statemachine`.
