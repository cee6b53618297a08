# `pool remove` cut off a GET

**Found by** a model testing decommissions, on real processes.

**How it showed.** A slow GET read a deleted version from a pool that had just retired. `pool remove` succeeded, and the GET ended after 18 of 105 MB, although the pool's nodes kept running.

**Cause.** The command checked only that the pool was retired. Without it in the map, the gateway could not address its drives.

**Fix.** It is refused while a node reports such a read, which also withholds "safe to power off".

**Cost.** None.

**Test.** `TestPoolIsNotRemovedDuringAGet`.
