# An override was in neither the history nor the report

**Found by** a model testing the operator's tools on real processes.

**How it showed.** `cluster recover 2` of a decommission's target was interrupted, or ran without a control quorum. `migration history` lacked it, and the report proved 300 versions moved, of which 235 existed.

**Cause.** The command added its entry afterwards, once, with the request's context, and only logged a failure. The report reads nothing but the history.

**Fix.** The control leader adds an entry of its own when a set reports a generation above the witnessed one, before it uses that summary. The entry has the generation's time, so it counts for a run that has ended since.
Once the command has begun to take effect, it also completes without its client, so the history has the key.

**Cost.** An ordinary override of a set has two entries: the operator's, and that of `(cluster)`. Without a control quorum, the history does not name the key.

**Tests.** `TestOverrideWithoutAControlQuorumEntersTheHistoryAndTheReport`, `TestInterruptedOverrideEntersTheHistoryWithItsKey`.
