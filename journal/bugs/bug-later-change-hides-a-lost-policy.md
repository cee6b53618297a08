# After an override, any change of a bucket hid the loss of its policy

**Found by** a model testing real processes, in 2 of 2 runs.

**How it showed.** After `cluster recover control`, a PutBucketTagging preceded the return of the set. A deleted public policy then served unsigned GETs for good, a lost Deny allowed GET and DELETE, and `status` named neither.
A lost DeletePublicAccessBlock gave a bucket that had never had a policy one that denies everything.

**Cause.** [The comparison](bug-control-override-loses-access-changes.md) took the revision of the whole summary, which every change raises past the lost ones. One digest covered the policy and the block together.
Keys and roles had the same mistake, and a new policy for a revived key hid its revocation.

**Fix.** Each part has its own digest and revision, and a principal has the revision of its creation.

Refusing all changes until every set has accepted the restored settings was not chosen: the recovery itself needs new keys, and may abandon a set.

**Cost.** About 65 more bytes for each bucket and principal in each set, at format version 6.
They do not count against the limit of the keys, which the first digests had lowered below the documented 100,000 (`TestDigestsDoNotLowerTheLimitOfKeys`).

Another model read the change. It noted that a key which is revoked and created again within the lost changes keeps its former secret. That needs 10,000 other revocations in between, because its ID is refused until then.

**Test.** `TestChangeOfAnotherPartHidesNoLostChange`.
