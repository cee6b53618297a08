# Every build of `make dist` had the version 0.1.0

**Found by** a model following the upgrade steps, which say to check the new `VERSION` in `node list`.

**Cause and fix.** The script's default was a constant. It now ends with the time of the commit.

**Test.** `TestPackagedVersionDiffersFromTheLastRelease`.
