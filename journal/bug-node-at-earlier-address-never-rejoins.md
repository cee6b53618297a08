# A node at an earlier address never rejoined

**Found by** a model reviewing address changes, on real processes. **Partly open.**

**How it showed.** A node ran briefly at another address, and stopped before it received the map with that address. Every control voter then moved.
Back at its first address, with a correct `--join`, the node stayed down and answered 503.

**Cause.** Its own map had its address, so it claimed none. The leader polled the other address, and `findLeader` asked only the voters of the outdated map.

**Fix.** After a failed fetch, `findLeader` also probes addresses of `--join`.

**Still open.** The leader must be in `--join`, and the node [waits 31 s](lead-slow-address-change.md). Another node could supply its map or the leader's address; neither was tried.

**Cost.** A few more probes from a node whose last fetch has failed.

**Tests.** `TestNodeAtAnEarlierAddressFindsTheLeaderThroughJoin`, and the expected failure `TestKnownIssueNodeAtAnEarlierAddressNeedsTheLeaderInJoin`, in `internal/control`.
