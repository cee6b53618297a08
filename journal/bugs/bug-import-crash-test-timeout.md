# `TestImportSplitsItsKeysAndSurvivesCrashes` timed out under load

**Found by** a model running the tests on a loaded machine, once. Its logs were not kept.

**Cause.** The test held the import back only by a rate of 1 KiB/s, and its bodies have 13 KB in all. A decommission takes most of that rate, but until it starts the import has all of it.
With 20 s inserted before `pool add`, as load can cause, the import had completed, and the wait for 100 further GETs timed out. The same delay after the start of the decommission passed.
That is the only timeout that was reproduced, and it is a fault of the test.

**Fix.** The source also serves at most 750 bodies for each stage, so each fault meets an unfinished import on any machine. The workload, rate, faults, timeouts and assertions are unchanged.
The test then passed with the inserted delay.
