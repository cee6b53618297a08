# A repeated `dev up` did not complete the cluster

**Found by:** a model testing the operator's tools.

**How it showed:** After an interrupted `dev up`, the next one succeeded without the rebalance, so only the first pool took writes. Pools that had not been begun were missing too.

**Cause:** `cluster.json` recorded only the pool that was being added.

**Fix:** It records the number and shape of the pools until the creation has ended, and `dev up` continues from there.

**Cost:** One optional field in `cluster.json`.

**Test:** `TestRepeatedDevUpCompletesTheCreation` in `test/e2e`.
