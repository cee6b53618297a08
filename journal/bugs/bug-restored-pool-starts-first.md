# A restored pool served its old catalog if it started before the control group

**Found by** a model testing restores on real processes. It is beyond the fault model, because every device of a set is rolled back.

**How it showed.** A pool's machines were restored from a copy, and started 6 s before the control voters. `status` was healthy, 202 of 1,013 acknowledged versions got 404, and 85 deleted ones 200.

**Cause.** The marks on the drives went back with the catalogs. A cold start with every voter waits only 2 s for the control group's mark, and nothing compared it later.

**Fix.** Every voter asks for that mark after it starts, until it has it. If a quorum's best log is behind it, the replica stops and does not rejoin that log.
The set then waits as after any detected rollback.

At first only the replicas of such a cold start asked. A model that restarted two of three before the control group returned still got 404 for 10 and 17 of 40 versions afterwards.

**Cost.** One call and one poll for each start of a voter. It keeps calling the control group for as long as that is down.

**What stayed open.** The set answers from the copy until the control group is up. It [then stops](bug-restored-pool-outgrows-its-mark.md), however much it has logged. Until then it cannot tell the copy from a
power loss at the time of the copy. So the only complete fix is that no set starts without a control quorum, which would stop every request after an ordinary power loss until that returns.

**Tests.** `TestRestoredPoolStopsWhenTheControlGroupReturns`, `TestRestoredPoolThatRestartsStopsWhenTheControlGroupReturns` and `TestIntactPoolContinuesWhenTheControlGroupReturns` in `internal/control`.
`TestKnownIssueRestoredPoolAnswersWithoutTheControlGroup` is expected to fail.

**Since then,** a set that starts cold [waits for its witnesses before it serves](../cold-start-witnesses.md). That entry names the present tests.
