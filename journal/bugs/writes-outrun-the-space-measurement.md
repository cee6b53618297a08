# Fast writes outran the measurement of a small catalog directory

**Found by** a model, when `TestCatalogThatClientsFilledRecoversByDeletes` failed on a calm machine: in 5 of 36 runs of bf067b24, and in 10 of 26 of a later build.

**How it showed.** Three replicas share 100 MB, which holds about 3,500 of the test's keys. The first fill stored up to 11,000. Afterwards a refill stayed below half of that, and in six runs of the later build deletes got 507.
In one run, replicas stopped for lack of space. We did not find why only the later build refused deletes.

**Cause.** A replica measured its space once a second, and clients wrote more than the spare bytes in that time. So new data took the room that the reserve needs for a compaction.

**Fix.** Below `LevelFull`, a replica also measures after it has committed a 64th of its spare bytes, or 128 KiB if that is more. The first fill now ends at 3,300 to 5,900 keys, and the unchanged test passed 61 of 61 runs.

**Test.** `TestWritesRequestAMeasurementBeforeTheyUseUpTheSpareBytes`, and the test above.
