# Concurrent drive replacements crashed the control leader

**Found by:** a model testing drive replacements.

**How it showed:** Several clients repeated `drive replace NODE:PATH`, and the leader panicked with an index out of range.

**Cause:** A command measures the cluster's health before it takes the map's lock. After another replacement, it looked for the new map's
drive in the old measurement. Evictions and node replacements judged redundancy from an outdated one too.

**Fix:** A command measures again under the lock if the map has changed.

**Cost:** Such a command holds the lock for the measurement, usually milliseconds and at most a few seconds.

**Test:** `TestConcurrentDriveReplacementsUseTheCurrentMap` in `internal/control`.
