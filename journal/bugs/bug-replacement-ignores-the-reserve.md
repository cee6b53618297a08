# The size check of a replacement ignored the drive's reserve

**Found by** a model testing replacements on real processes.

**How it showed.** `node replace` accepted a drive of 350 MiB for 300 MiB of shards. It filled, and the set stayed degraded.

**Cause.** The margin of 5% is smaller than the reserve of a small drive.

**Fix.** The reserve is added to the required size.

**Cost.** The estimate still leaves garbage, and a catalog without `catalog-dir`, to the 5%.

**Test.** `TestReplacementNeedsRoomForTheDriveReserve` in `internal/control`.
