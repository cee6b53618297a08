# An override held no deletions

**Found by** a model that tested the disaster procedures on real processes.

| Trigger | Result |
|---|---|
| `cluster recover SET` from SSDs that predate ten legal holds | All ten versions were deleted with 204. |
| `cluster recover control` from drives with an expiration rule that was deleted since | The rule deleted 20 of 20 intact versions within 25 s. |
| A lookup by an imported ID just after an override | 404 for listed versions, for 0.6 s. |

**Cause.** A restore and an abandonment go through the control group, and place their hold there. An override works without that group, and the control leader only marked tombstones as lost, at its next maintenance interval.

**Fix.** The set records the loss in its own log, and refuses deletions, absences of imported IDs and seals until the control leader confirms that the sets have the hold.
A rollback that only the extent IDs reveal takes the same path. So does a set whose settings an overridden control group replaces by older ones.

| Not taken | Why |
|---|---|
| Placing the hold before the override | There may be no control leader. |
| No hold if the override keeps a quorum | A rolled-back voter can be part of that quorum. |
| A hold after every override of the control group | `pool abandon` runs such an override, and loses no setting. |
| Asking the sets for their revisions first | After a cold start they wait for the control group. |

**Cost.** Every override of a set needs a `set release-hold`. An overridden set hands off no slot until it has a hold, which takes about a second.

**Tests.** `TestOverrideHoldsTheDeletionsOfEverySetThatServesItsKeys`, `TestControlOverrideHoldsTheRulesThatItRevives`. Tests that wait for a healthy cluster after an override now release the hold first.

Another model read the change. It found that a refused seal kept the leader from ever observing the loss, which `TestOverrideBetweenTwoPollsSealsNoOutdatedOwnership` also showed, and that nearly every override would have held all slots.
A refused acquisition did the same, which `TestStopBeforeAnOverrideRevivesNoVersion` showed under load, so such a set now gets only settings (`TestAcquisitionWaitsForTheHoldOfItsTarget`).
An existing test showed that a control leader which restarts in mid-override restores nothing, so each generation is now recorded by itself.
