# Replacing or evicting a working node of three stopped the control group

**Found by:** a model testing node replacements.

**How it showed:** `node replace` of a healthy node succeeded, and the control group then had no leader until an override. `node evict
--force` did the same.

**Cause:** The eviction chose the voters of two nodes, which is one voter. The evicted node had just answered, so the leader counted it as
healthy and removed the other healthy voter first. That left the leader and a node that the transport refuses.

**Fix:** An evicted voter never counts as healthy, so it is removed first. A replacement chooses the voters with the new node in the map, so
the group keeps its size.

**Test:** `TestControlGroupSurvivesTheRemovalOfAWorkingNodeOfThree` in `internal/control`.
