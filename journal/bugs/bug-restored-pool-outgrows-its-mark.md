# A restored pool went unnoticed once it had logged as much as it lost

**Found by** a model reading the [comparison with the control group's mark](bug-restored-pool-starts-first.md); reproduced in process.

**How it showed.** A pool lost 50 writes in a restore, started without the control group, and took 200. The 50 got 404 permanently.

**Cause.** The mark was only an index, which the copy's log had reached.

**Fix.** The [random skip of each cold start](bug-short-rollback-reuses-version-ids.md) identifies the history that follows it. A catalog keeps its last 16 skips, and the control group's mark names the one in effect at its index.
A voter that has applied that index under another skip stops, and the set waits for its originals or an override. The control leader does not advance a mark that a summary contradicts.

The Raft term was no use as that identity: a copy and its original choose the same terms. Comparing the mark with the log's length at the cold start needs memory that restarts lose.

**Cost.** A field in the catalog's state, the summary and the control state, from format version 4.

**Limits.** After 16 cold starts without the control group, only the index is compared.

**Test.** `TestRestoredPoolThatHasLoggedMoreThanItLostStopsWhenTheControlGroupReturns`.

**Since then,** a set that starts cold [waits for its witnesses before it serves](../cold-start-witnesses.md). That entry names the present tests.
