# Verdicts of safety counted what merely answered a poll

**Found by** models testing real processes, and one reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| `node check` approved a stop that took the cluster down, while a voter could not open connections, or two voters had no link. | Only the control leader's links were tested, in one direction. | A leader reports the voters that lag or do not dial it. The verdict has each voter ping the others. |
| A node that could not dial got a control vote, and held up the end of a decommission. | The same. | A node whose control replica does not vote probes the leader, and counts as relayed if that fails. |
| A node that was shutting down, or a follower that had just resumed, was a survivor. | A stop was not reported, and a follower judged its own lag. | Both are reported. |
| `control_failures_tolerated` counted a voter whose drive had failed, and `status` was healthy without a control replica. | It counted nodes. | It counts replicas that keep up, and names the others. |
| A new control leader called a pool safe to power off while a paused node's GET read it. | Only the old leader had that node's report. | A silent node's leases at the pool's replicas count. Without any answer it counts for 75 s. |
| `pool remove POOL-1` cut a GET short. | The typed name was compared. | The check takes the resolved pool. |
| `migration report 1` described run 1, and not the pool "1". | A number was always a run. | An ambiguous number is refused without `--pool` or `--run`. |
| Every PUT got 507, and no problem was critical. | Severity came only from the sets' state. | `writes_refused` is critical. |

**Cost.** `node check` polls twice when it approves. A cut link between two voters excludes both, although a leader might still reach both. `status` is degraded while a voter is 2 s behind.

**Tests.** `internal/node/verdict_evidence_test.go`, `TestNewControlLeaderKnowsOfTheGetOfASilentGateway`, `TestPoolIsNotRemovedInAnotherLetterCaseDuringAGet`, `TestReportOfANumberThatNamesAPool`.
