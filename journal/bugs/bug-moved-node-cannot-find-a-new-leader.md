# A node at a new address did not rejoin if it knew none of the leaders

**Found by** a model testing replacements.

**How it showed.** A node was down while the control votes moved, and returned at another address. It stayed `down`, which blocks every start and stop.

**Cause.** It asked only the voters of its old map, and its new address spread only among the nodes of `--join`. The leader was in neither list.

**Fix.** A node that holds another's new address also sends it to the leader. That costs one message a round until the map has the address.

**Test.** `TestNodeAtANewAddressReachesALeaderThatItsMapLacks`.
