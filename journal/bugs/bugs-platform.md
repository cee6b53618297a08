# Bugs found in node wiring

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `TestDriveSwappedUnderARunningNodeIsRebuilt` | Removing a drive's directory crashed the node. | Each attempt to open a replacement closed the old drive again, and Pebble's file lock panics on a second close. | `Drive.Close` is idempotent. |
| The same | `node check` allowed a stop, after which reads got 503. | A replaced drive counted as up once its catalog had caught up, while it still lacked shards. Extents that were open at the time were not counted as waiting for repair either. | The check also asks the set's repair service, which now counts those extents. |
| `poolstore demo` | A new local cluster of two pools stored everything in the first. | An added pool owns no slots until a run gives it some. | `dev up` rebalances the empty cluster. |
