# Terraform planned a change after each apply of `mfa_delete = "Disabled"`

**Found by** a model testing real clients.

**Cause.** PutBucketVersioning accepted the element, and GetBucketVersioning omitted it. S3 returns it once it has been set.

**Fix.** From format version 4 the bucket stores that it was set. A first attempt returned it for every bucket, which changed the replies that the format fixtures record.

**Tests.** `TestDisabledMFADeleteIsReturnedOnceItIsSet`. `TestRollingUpgradeFromTheLastRelease` sets it before a rollback.
