# A node at an earlier address never rejoined

**Found by** a model reviewing address changes, on real processes.

**How it showed.** A node ran briefly at another address, and stopped before it received the map with that address. Every control voter then moved.
Back at its first address, with a correct `--join`, the node stayed down and answered 503.

**Cause.** Its own map had its address, so it claimed none. The leader polled the other address, and `findLeader` asked only the voters of the outdated map.

**Tried, and undone.** After a failed fetch, `findLeader` also probed the addresses of `--join`. A model testing that made a member take the leader of three evicted nodes for the control leader, and lose acknowledged commands.
Accepting such a leader only if its map is newer passed one run of each case, and was not reviewed.

**Fix.** A process that no leader has reached asks one address of `--join` for a newer map after each failed fetch, and then finds the leader among that map's voters.
A newer map is not enough: an evicted node has one after an override of its own. So the map must also have every eviction that the process knows.

**Cost.** Until a leader answers, a failed fetch delays the next by up to 1 s.

**Tests.** `TestNodeAtAnEarlierAddressRejoins`, `TestMemberIgnoresEvictedNodeAtItsJoinAddress`.
