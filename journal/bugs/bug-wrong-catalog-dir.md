# Ruled out: a node that starts with a wrong `catalog-dir`, or none

**Found by** a model reading the code: a node that has used a `catalog-dir` starts without the flag, or with another existing directory.

**Why it is no bug.** That is the documented way to move the catalogs, and the node cannot tell it from a mistake. It counts as an emptied SSD, and leaves the former directory alone.
Up to m such nodes copy the catalog from the others. If all start so, the set answers 503 and does not form again, and a restart with the right directory loses nothing.
Four runs on real processes agreed.

**Tests.** `TestRestartWithoutTheCatalogDirectoryServesNoOlderCatalog` and `TestPoolThatStartsWithWrongCatalogDirectoriesLosesNothing` in `internal/node`. Neither needed a fix.
