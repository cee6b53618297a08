# A revoked key changed buckets

**Found by** a model testing access keys on real processes.

**How it showed.** A request sent its headers, `key revoke` returned, and then its body arrived. CreateBucket, PutBucketVersioning and
PutBucketLifecycleConfiguration succeeded, and the new rule deleted the bucket's objects. The admin API's import commands, `cluster release-extents`
and queries did the same. A map change that waited for a slow node could be activated after the revocation of its key had returned.

**Cause.** The gateway checked the key once, when the headers arrived. The control leader checked it only for operators' commands, and only before
it logged a pending map.

**Fix.** Every bucket change, also an import's, carries its key, which the leader checks under the lock that orders revocations. DeleteBucket also carries
the bucket's ID. The admin API confirms the key after it has read the body. `key revoke` returns only after a pending map is decided.
The requests use fields that the previous release has, so none of this needs a new format. From format version 4, a set's leader also checks
the key of `cluster release-extents` (`TestSetRefusesTheReleaseOfARevokedKey`). `scrub start` and `staging drain` destroy nothing, and have only the gateway's check.

**Cost.** One more round trip to the control leader for each admin request. `key revoke` can wait about 10 s for a map change.

**Tests.** `TestRequestWhoseBodyFollowsTheRevocationChangesNothing`, `TestBucketChangeDoesNotReachARecreatedBucket` and
`TestRevocationReturnsAfterTheKeysPendingMapChange` in `internal/control`.
