# After a cold start, a pool that is down stops the others' moves and lifecycle work

**Found by** a model testing the [marks that other pools keep](bug-pool-restored-with-the-control-voters.md), on real processes. **At first** the wait was only reported.

**How it shows.** All nodes lose power, and an empty pool stays off. The other pool serves clients, but a RestoreObject is still ongoing after 70 s and no transition runs.
With three pools, a decommission moves nothing to the target that is up. Neither `status` nor a log named the wait. The restore and the transition finish when the pool returns.

**Cause.** A set cannot tell a power loss from a restore of all its drives. So it removes nothing from another set or a tier until every pool that is not retired has confirmed its log.

**What changed.** After 30 s the set's leader logs the wait, and `status` shows `log_unconfirmed` with the sets that do not answer.

| Option, considered and not built | Why not |
|---|---|
| End the wait after a timeout, or on the control group's answer | A pool that is restored with the control votes then deletes remote objects: `TestPoolThatIsRestoredWithTheControlVotersDeletesNoRemoteObject`. |
| Do not wait for an empty pool | It may hold the only mark that was not restored. |
| Accept the answer of any one pool | Two pools that are restored together confirm each other. A cluster of two pools gains nothing. |

**Limits.** No command ends the wait. By reading, a pool that will never return can be neither decommissioned nor evicted.

**Tests.** `TestStatusNamesThePoolThatAnUnconfirmedSetWaitsFor`; `TestKnownIssueLifecycleWaitsForAnotherPoolAfterAColdStart` is expected to fail.

**Since then,** a set that starts cold [waits for its witnesses before it serves](../cold-start-witnesses.md). That entry names the present tests.
