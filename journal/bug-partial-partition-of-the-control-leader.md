# Open: a failed link of the control leader

**Found by** the models that found the [same fault of a set's leader](bug-partial-partition-of-a-leader.md).

**How it shows.** Commands and bucket changes through the other node fail. `status` calls that node down, and a set that it leads unavailable, although the set serves.

**Cause.** Control calls go to an address, and only directly. A poll is also how a node counts as up, and a sync is how it proves its address and that it is no copy.

**Considered, not built.** Relays name a node and hide the caller, so they would have to carry those proofs. A tunnel for whole connections would keep them, but is a new protocol below all traffic.

**Tests.** `TestKnownIssueNodeWithoutItsLinkToTheControlLeaderChangesNoBucket` and `TestKnownIssueSetIsShownAsUnavailableWithoutALinkToTheControlLeader`, expected failures.
