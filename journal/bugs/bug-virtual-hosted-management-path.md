# Virtual-hosted keys under _poolstore/ reached the management routes

**Found by** a model reading the node's router, and reproduced by the test.

**Symptom.** A virtual-hosted SigV2 GET of the key `_poolstore/health/live` returned the probe's text with status 200.
Keys under `_poolstore/admin/` reached the admin API with any signature.

**Cause.** The router recognized S3 only by a SigV4 credential, and never under the admin API's path, which is signed in the same way.

**Fix.** It recognizes SigV2 too. Under the admin API's path, and for a CORS preflight, a request is S3 if its host names an existing bucket.
The domain alone cannot decide, because a node's own name may be under it.

**Cost.** The admin API is not reachable through a bucket's host name.

**Test.** `TestVirtualHostedKeysMayLookLikeManagementPaths`.
