# An import dropped event holds

**Found by** a model testing imports, on real processes. A proxy added the fields of the S3 reference to MinIO's replies; AWS itself was not tested.

**How it showed.** `import finish` said that all locks were compared. A version under an event hold could be deleted after its copied retention date, and a `DefaultEventHold` became a default retention of 0 days.

**Cause.** The import ignored the lock fields that it did not know.

**Fix.** Such a version fails, and such a bucket is refused, with the remedy. The S3 API refuses event holds too. A legal hold in its place would lack the retention that follows its release.

**Cost.** The operator must replace the holds at the source before the import can finish.

**Tests.** `TestVersionUnderAnEventHoldIsNotImportedWithoutIt`, `TestBucketWithADefaultEventHoldIsRefused`.
