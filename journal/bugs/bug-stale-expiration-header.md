# A stale gateway computed `x-amz-expiration` from former rules

**Found by** a model that read which answers use the gateway's settings.

**How it showed.** A node lost its link to the control leader, and the bucket's lifecycle rules were deleted through another node. HEAD through the first still named the deleted rule and its date.
PUT, GET and CompleteMultipartUpload compute the header in the same way.

**Cause.** The sets decide object requests, but they do not store lifecycle rules, and their replies did not carry their settings revision. So the gateway could not tell that it was stale.

**Fix.** From format version 4, the reply to a key operation has the set's settings revision. So does the reply to a leader probe, which precedes the resolution of a write whose reply was lost.
A gateway that is behind fetches the settings from the control leader or a set's members, and then computes the header. If that fails or takes 5 s, it omits the header:
a write has committed by then, and a read should not fail for it. Later requests do not wait for that revision again, but keep fetching it.

**Cost.** 8 bytes in each reply. After a change of settings, a gateway that a set has overtaken makes one fetch. Before `cluster upgrade` the header can still be stale, because c2996e1 refuses the new request version.

| Rejected option | Why not |
|---|---|
| Confirm the settings for each request | Every GET and PUT would need a second quorum, also in a bucket that seems to have no rules. |
| Omit the header after a silence of the leader | It stays wrong until the timeout, and a missing header is wrong too. |

**Tests.** `TestStaleGatewayPredictsExpirationFromCurrentRules`, `TestGatewayOmitsExpirationUntilItHasTheSettingsOfItsSets`.
