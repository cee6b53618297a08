# `node evict --force` could take the quorum of a control group that was changing its voters

**Found by** a model reading the code after [the same bug in `node check`](bug-node-check-during-a-voter-change.md).

**How it showed.** Given a membership of three assigned voters and three that were leaving, the leader's decision accepted the eviction of the latter.
It did not show on complete nodes whose successors were blocked: an assigned voter that does not vote yet never counted as a survivor.

**Cause.** The survivors were compared with the number of the map's voters. The group has more between a promotion and the following removal, and while it shrinks.

**Fix.** While a voter is leaving, `node evict` and `node replace` of a running voter, present or assigned, need the assigned voters that already vote and survive to be a majority of the largest
membership on the way. A node that is down is not refused, because the group has a quorum without it.

**Cost.** Such a command must be repeated after the change.

**Test.** `TestEvictionKeepsTheQuorumOfAChangingControlGroup` in `internal/control/internal/policy`.
