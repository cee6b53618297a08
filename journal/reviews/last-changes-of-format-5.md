# A model's review of the last changes of format version 5

A model that wrote none of these read each before it merged. It read the product code, and ran nothing.

| Change | Outcome |
|---|---|
| Reports of slow drives | Reports alone could take every node down to k members. A node now accepts one only while no other member is down. |
| A former leader's streams finish | No defect. The simulation seeds that the review asked for found that a `sync.OnceValue` stopped simulated time. |
| The end of a root key's replacement is logged | No defect. |
| Replication of long histories, its prefetch, and adopted compliance retentions | An adoption is irreversible and left no trace. It is now logged. |
| Lost parts after a restore, oversized PUTs, the lists of lost versions, abandon's override, `staging drain` | No defect. One of their tests was flaky, because it had not been repeated before its merge. |
| Archived intents of transitions | A job that ran twice could have reused its intent. **The review missed** that [imported and mirrored buckets could not transition at all](../bugs/bug-intent-waits-for-an-offset-position.md). |
| Restored aliases | No defect. The scan has no gate, and was not measured on a large set. |
| Expedited archives at the end of a move | No defect. |

The splits of `replica` and `extent`, the forwarder and the connections to leaders were read only after they had merged; [another review](splits-and-races.md) has the first three.

## A test run that was starved

One run of `make test` on cc434d3a shared 32 cores with 26 simulations, the race detector and the independent check, at a load of 480. Sixteen tests failed.

| Tests | Failure | Explanation |
|---|---|---|
| `TestAlertsAndDashboardUseOnlyExportedMetrics` | A new alert used a counter that appears with a target's first event. | It also failed alone. The test now sends an event. |
| `TestTwoSiteFormatFixtures` | `set restore` ran before a voter had started its replica. | The test now waits for the dry run. |
| Ten tests of `test/features` and one of `test/browser` | `cluster init` found no waiting servers, or no leader, after 26 s or more. | All fell within 75 s, in which the machine also waited for its disk. |
| `TestFormatFixtures`, `TestFullClusterServesReadsAndDeletesAndRecoversByDeletes` | A request got 503. | We infer the load. |
| `TestOverloadGivesSlowDownInBoundedMemory` | Three uploads more than expected were admitted. | We infer that three earlier ones had timed out: the test took 40 s. |

We did not trace the last three rows further, and changed none of those tests.
