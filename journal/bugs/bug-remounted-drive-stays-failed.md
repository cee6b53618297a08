# A drive that was mounted again stayed failed until a restart

**Found by** a model that unmounted a drive for 4 s beside a running server.

**Symptom.** `status` kept calling the intact drive failed, and advised to mount an empty one.

**Cause.** The node opened a path again only while it held a blank or a different drive. It could not open the bare mount point, and afterwards found the UUID that had failed.

**Fix.** A drive remembers that its path was once without it, and the node then opens whatever is mounted there. Repair rebuilds what it has missed.
A drive that fails while it stays mounted remains out of service, because the kernel may have dropped its dirty pages. So does one that is unmounted and mounted between two checks, which are 3 s apart, after it has failed.

**Tests.** `TestRemountedDriveReturnsWithoutARestart`, `TestDriveThatFailedWhileMountedStaysOutOfService`.
