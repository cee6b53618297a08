# `status` did not name the full catalog after a 507

**Found by** a model running the tests of full catalogs: about 1 run in 100 on a loaded machine never saw `catalog_full`.

**Cause.** A replica reports its current space, and a truncated log or a compaction can free some right after the refusal. The gateway's `writes_refused` stayed for 10 s, but sent the operator to the drives.

**Fix.** The refusal carries a second error code, which older gateways ignore. The gateway then reports `catalog_full` for the same 10 s.

**Test.** `TestStatusShowsARefusalAfterTheCatalogHasRoomAgain` frees the space after the 507, and requires both problems.
