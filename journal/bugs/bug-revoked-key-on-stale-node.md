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

**`cluster recover`** was left open here, with a wrong argument. See [the authority for an override](../override-authority.md).

**Tests.** `TestIsolatedNodeRefusesARevokedKey` and `TestSetsConfirmKeysWithoutAControlQuorum` in `internal/control`.
