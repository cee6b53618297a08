# A GET of a tiered version was cut short when the version was deleted

**Found by** a model testing tiers on MinIO.

**How it showed.** A client paused for 45 s in a GET of 100 MiB while its key was overwritten. The response ended after 25 to 45 MB.

**Cause.** The remote delete ran at once. The GET lasted only as long as its one connection to the tier, and a second request found no object.

**Fix.** A read of more than 64 KiB leases the remote object at the voters of the key's owner, as a local read [leases its extents](bug-get-cut-after-pause.md). The leader skips the deletes of leased objects,
and the reader repeats its request although the version is gone.

**Cost.** One round trip before such a read. A remote delete waits for the last reader, or 75 s for a lost one. A model testing the fix cut GETs short with a handoff and a rolling restart, so deletes also wait 12 s for the leases to reach a new leader, and 2 s in a new epoch.

**Test.** `TestRemoteDeleteWaitsForAReadOfTheDeletedVersion`, `TestNewLeaderWaitsForLeasesBeforeItDeletesRemoteObjects`, `TestNewOwnerWaitsForLeasesBeforeItDeletesRemoteObjects`.
