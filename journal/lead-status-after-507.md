# Ruled out: `status` shows nothing after a 507

**Found by** a model running the tests of full catalogs, once, as a missing `catalog_full`.

`catalog_full` is a current measurement, and ends when a truncated log frees space. Since 844262f, which is later than that run, the gateway also reports `writes_refused` for 10 s after each 507, whatever the measurements say.

**Test.** `TestStatusShowsARefusalAfterTheCatalogHasRoomAgain` frees the space after the 507, and requires that problem. It passed without a change.
