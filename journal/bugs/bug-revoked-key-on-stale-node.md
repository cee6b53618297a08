# A partitioned node served a revoked key

**Found by** a model testing access keys on real processes.

**How it showed.** 20 s after `key revoke`, a node that was cut off still gave the key the lists of buckets, keys and tiers, HeadBucket, a console
sign-in, metrics and profiles.

**Cause.** These are answered from the node's own state. They tried to refresh its keys, or did not, and went on if that failed.

**Fix.** `Agent.ConfirmKey`. A revocation returns only after every set has applied it, so the control leader and any one set are equally good
witnesses. The node reads a set's revision of the settings linearizably, and fetches newer settings from the set's members. It does not ask the sets of a
draining pool, which may have been retired unknown to it. HeadBucket and GetBucketLocation, which clients send before a transfer, so keep working
without a control quorum. The console checks a session again after it has synchronized with the leader.

A lease was rejected: it would make `key revoke` wait for a dead node, and end HeadBucket with the control quorum.

**Cost.** Each scrape takes a round trip to the control leader. A node that reaches no quorum of any group answers these requests with 503, metrics included.
The alert `PoolstoreNoControlLeader` therefore also fires when no node can be scraped.

**Open.** `cluster recover` must work when no group has a quorum. It now asks every running node for newer keys, but accepts a key whose revocation only
the fenced nodes know. No check at the time of the override can close this. Take three nodes, of which C is cut off:

1. A and B revoke the admin key K, and are then destroyed.
2. A and B revoke nothing, and are then destroyed.

C has the same disks and has received the same messages in both, so it answers K's `cluster recover --fence A,B` alike. It must accept in the second, where K may be
the only admin key. A fix must therefore change what C knows or what it is sent:

| Option | Why not |
|---|---|
| `key revoke` succeeds only once every node has stored it | A leaked key could not be revoked with success while one node is down. A survivor with rolled-back drives would still accept the key. |
| Keys lapse on a node that reaches no quorum | The second case fails too: an override is needed only after a node has reached none. |
| The override also needs the cluster secret | This closes the gap for the command, but the released form of it fails in a disaster. It also protects little: the rightful override restores C's settings, in which K is valid. |

The revocation is one of the writes that only the fenced voters held, and is lost with them. It takes the loss of every node that has learnt of it,
which is more than m drives of every set.

**Tests.** `TestIsolatedNodeRefusesARevokedKey`, `TestSetsConfirmKeysWithoutAControlQuorum` and `TestRecoveryRefusesAKeyWhoseRevocationAnyRunningNodeKnows`
in `internal/control`. `TestRecoveryRefusesAKeyThatOnlyFencedNodesKnowToBeRevoked` is expected to fail.
