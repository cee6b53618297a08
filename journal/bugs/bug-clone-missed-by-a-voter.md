# A clone voted beside its original through a voter that had missed it

**Found by** a model reading the [fix for clones](bug-cloned-node.md); reproduced in process. The fix below was later [replaced](../node-addresses.md).

**How it showed.** Of five voters, three reached only the clone and one only the original. One of the three changed sides before the map had the clone's address, and both sides acknowledged writes.

**Cause.** Only the voters that had met both processes refused the original, and only until they restarted.

**Fix.** A clone recovers from m+1 other voters, so every later election or recovery includes one of them. Votes and poll reports now name the refused processes, and the receiver refuses them too.
A candidate does so before it has its votes confirmed. The previous release returns a vote's context unread, so this needs no format version.

That alone failed a second test, in which the three restart before the clone starts, and so have never met the original. From format version 4, each drive therefore stores its peers' processes.

| Option | Why not |
|---|---|
| Passing on the current processes too | Nothing orders two incarnations, so an outdated voter could stop a restarted node. |
| No vote until the map has the new address | A control group whose addresses have all changed could not start. |

**Cost.** A peer's restart costs each drive of its sets two syncs. After a cold start, a node dials each peer back once; if that address drops packets, the first connections wait 1 s.
One voter that admits a clone can now stop the original through the others.

**Limits.** The file is written within a second, and not before the process is admitted. So the fault returns if all m+1 voters lose that write or their drives, which
`TestKnownIssueCloneVotesBesideItsOriginalAfterItsPeersLoseTheirProcesses` shows as an expected failure. Voters that have no record of the original and cannot reach it see just what they would see of a node that has moved.

**Tests.** `TestCloneDoesNotVoteBesideItsOriginalThroughAVoterThatMissedIt`, `TestCloneDoesNotVoteBesideItsOriginalAfterItsPeersRestart`.
