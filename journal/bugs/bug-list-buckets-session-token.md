# ListBuckets ignored a session token

**Found by** a model reading the gateway, and reproduced by the test.

**Symptom.** ListBuckets with `x-amz-security-token` got 200. Every other operation gets `NotImplemented`.

**Cause.** Authorization returned early for a request without a bucket, before the check of unsupported protections.

**Fix.** The check comes first. It has no cost.

**Test.** `TestListBucketsRefusesASessionToken`.
