# One hung drive kept its node from starting

**Found by** a model testing frozen filesystems.

**How it showed.** With one of two drives frozen, the node logged nothing and served nothing until the thaw.

**Cause.** The check for direct I/O opened a file on each drive in turn, before the drives' watchdogs existed.

**Fix.** The checks run at once, and the start waits for them at most `drive.HangTimeout`. A drive that answers later has its sector size unchecked; writes that it refuses then fail as errors.

**Test.** `TestHungDriveDoesNotBlockTheChecksAtStartUp`.
