# A gateway that missed a bucket's recreation did not find its uploads

**Found by** a model checking clients' histories under pauses and partitions.

**How it showed.** Through that node, UploadPart, ListParts and AbortMultipartUpload got 404, and a conditional abort 204. It also allowed a preflight under deleted CORS rules.

**Cause.** Reads of uploads and aborts work in a deleted bucket, for its cleanup. So the set searched the old bucket ID, and never gave the error after which a gateway fetches the settings.
A preflight asked nobody.

**Fix.** The leader refuses a request that has an access key if its bucket does not exist. A preflight fetches the settings first.

**Cost.** A preflight waits for the control leader, for at most a second. It then confirms the settings with any set, so that browsers work while the control group is down, and gets 503 if none answers within 5 s.
The first fix answered from the node's copy instead, which a partition left stale.

**Tests.** `TestOnlyTheCleanupReachesTheUploadsOfADeletedBucket`, `TestPreflightIgnoresRulesThatOnlyAStaleNodeHas`, `TestPreflightWithoutTheControlGroupNeedsASet`.
