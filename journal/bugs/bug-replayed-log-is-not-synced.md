# A restarted replica counted an unsynced frame as durable

**Found by** a model reading the code; reproduced on a simulated drive.

**Cause.** A process that is killed between a frame's write and its sync leaves it readable. The next one replayed and acknowledged it, and synced only a new segment. A later power loss could remove it.

**Fix.** Opening a log syncs its last segment. That costs one sync at each start.

**Test.** `TestOpenSyncsTheFrameOfAKilledProcess`.
