# A stale gateway computes `x-amz-expiration` from former rules

**Found by** a model that read which answers use the gateway's settings. **Open.**

**How it showed.** A node lost its link to the control leader, and the bucket's lifecycle rules were deleted through another node. HEAD through the first still named the deleted rule and its date.
PUT, GET and CompleteMultipartUpload compute the header in the same way.

**Cause.** The sets decide object requests, but they do not store lifecycle rules, and their replies do not carry their settings revision. So the gateway cannot tell that it is stale.

| Option | Why not |
|---|---|
| Confirm the settings for each request | Every GET and PUT would need a second quorum, also in a bucket that seems to have no rules. |
| Omit the header after a silence of the leader | It stays wrong until the timeout, and a missing header is wrong too. |
| Return the set's settings revision with each reply, and fetch newer settings | This would fix it. It changes the encoding of the replies to reads and writes. Not attempted. |

**Test.** `TestKnownIssueStaleGatewayPredictsExpirationFromFormerRules` in `internal/node` is expected to fail.
