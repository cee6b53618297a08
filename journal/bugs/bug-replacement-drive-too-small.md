# A replacement was accepted although its shards could not fit

**Found by** a model testing replacements.

**How it showed.** On complete nodes, `node replace` and `drive replace` gave up a working drive with 20 MiB of shards for one of 16 MiB.

**Cause.** Only the number of drives was checked.

**Fix.** Without `--force`, both refuse a drive that is smaller than the old one and than the set's bodies divided by k, plus 5%. The first condition keeps a
full set's drive replaceable by an equal one. An empty drive at a missing one's path is still adopted, which gives nothing up.

**Cost.** None. The estimate omits garbage that is not compacted yet.

**Test.** `TestReplacementThatCannotHoldTheShardsNeedsForce` in `internal/control`.
