# `status` names no failed link from a set's leader to a non-voter

**Found by** a model testing failed links on real processes. **Fixed** by [tunnels](../tunnels.md). The [failed PUTs](bug-leader-without-links-to-non-voters-opens-no-extent.md) of that case are fixed.

A leader that began its term without those links cannot check the non-voters' shards. `status` shows the cluster as degraded and those drives as being checked, and advises waiting.
It becomes healthy only once the links return. Until then, requests for large bodies through the leader's own node get 503, because shards are not relayed.

**Cause.** `link_down` is reported only for a link that a catalog client or the control leader is relaying around.

**Considered, not built.** The extent client could probe each unresponsive member through a relay and report the link. That adds probes to every outage of a node.

**Test.** `TestStatusNamesTheLinkFromALeaderToANonVoter`.
