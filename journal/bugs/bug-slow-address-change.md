# A change of address could take 40 s

**Found by** a model that read the refresh loop.

**How it showed.** A node of three moved, and then restarted at its first address on a copy of its drive from before the move, cut off for 10 s. The map had its address only 26 s after the partition.

**Cause.** The node found its own address in its outdated map. After a failed first fetch, it waited 31 s for the next, while the leader polled the other address.

**Fix.** A process that has not heard from a leader repeats its fetch after 5 s.

**Cost.** While a starting cluster has no control leader, each node asks more often.

**Test.** `TestNodeWithAnOutdatedMapReclaimsItsAddressSoonAfterAFailedFetch` in `internal/node`.
