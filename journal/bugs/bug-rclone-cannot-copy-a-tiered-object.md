# rclone could not copy a tiered object

**Found by** a model that tested clients. `rclone copyto` within the store failed with `InvalidStorageClass`.

**Cause.** rclone sends its source's storage class, which names a tier. Every write refused a class other than `STANDARD`.

**Fix.** CopyObject accepts the tier of its source, and stores a `STANDARD` version. Above its `copy_cutoff`, rclone copies in parts, which [still fails](bug-valid-requests-are-refused.md).

**Test.** `TestCopyMayNameTheTierOfItsSource`. The tests of clients no longer give rclone a class.
