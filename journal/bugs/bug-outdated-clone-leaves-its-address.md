# Before format version 4, an outdated clone left its address in the map

**Found by** a model testing clones on real processes. The clone exited, but the cluster was degraded for about 60 s.

**Cause.** The clone looked for its original only at the address in its outdated map. Its request has no incarnation before format version 4, so the control leader could not check it either.

**Fix.** The leader ignores such an address until its sender has the current map. The clone then finds its original, and exits.

**Cost.** A node that has moved and missed a map claims its address a second later.

**Test.** `TestLeaderIgnoresAnAddressThatWasCheckedAgainstAnOutdatedMap`.
