# A node refuses to start if `drive.id` was deleted: not a bug

**Found by** a model testing lost files. The copy of the identity was intact, and commit c9eed71 had started.

That release started by giving the drive a new identity, which discarded all its shards. The refusal is the fix for that, names the one rename that ends it, and loses nothing.
Restoring the file automatically was rejected: a missing `drive.id` is also the first sign of an operator erasing the drive, whose other files would then vanish under a running store.

**Test.** `TestDriveWithShardsKeepsTheCopyOfItsLostIdentity`.
