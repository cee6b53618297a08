# Installation that converges

**Problem.** There was no image, chart or role, and none could have been written: a second `cluster init`, `pool add` or `key create` failed, so
automation could not tell "done" from "broken". Removed nodes alerted for ever, because Prometheus had a static list.

## Repeated commands

| Option | Result |
|---|---|
| The leader logs a repetition as an operation | Needs a new outcome in the log, and so a format version. A periodic job would displace the 2,000 entries of the history. |
| The automation reads the state first | Each tool repeats the comparison, and cannot compare a secret. |
| The gateway compares after a linearizable read | Chosen. Nothing new is logged or sent between nodes. A command that loses a race compares again. |

A retry with the same operation ID still gets `applied`, because its client must print the secret that it generated.
`pool add --nodes 16` is not repeatable on purpose. It cannot be told from a third pool whose servers are not running, and a false success is worse than a refusal.
A generated secret and `--expires 90d` differ in each run. A request field for that would be refused by nodes of the earlier release, so the client
reads the existing key first and leaves those two values to it.

## A safe rollout

`serving` passes as soon as a node reaches its sets' leaders, which a node with an empty drive does at once.

| Option | Result |
|---|---|
| Readiness that requires full redundancy | One dead node takes its whole pool out of the Service. |
| `minReadySeconds` | A guess: a rebuild takes seconds or days. |
| A startup probe that passes once the node's drives have caught up | Chosen. It is evaluated only until it first passes. |
| A preStop hook with `node check --wait` | Also needed. With `podManagementPolicy: Parallel`, which a quorum needs, the real controller deleted pod 2 while pod 0 was down. |

The first probe matched the leader's drives against the local map, and skipped failed ones. A swapped drive is failed until its automatic replacement, and then
leaves the map. Its test failed once in 20 runs: the next node was stopped just after that replacement, and the set lost its quorum. The probe now reads one status alone, and waits for a swapped drive.

In five runs of the chart's test, 2 to 8 of about 2,900 requests ended with EOF, and every audit was clean. The client never retries and keeps its connections
to a terminating pod, so the likely cause is a request that crosses the close of an idle connection. That was not confirmed.
In 20 further runs on an overloaded machine, 2 to 11 requests failed in each, some with 503, and every audit was clean again. The 503s are unexplained. A guess is that
a peer resolves a restarted pod's former IP address for 5 s, while `node check` already passes. The test requires a clean audit and no 4xx, and only logs these errors.

The setup Job is not a Helm hook. `--wait` runs hooks after the pods are ready, and they are not ready before the Job.
`join` changes with the list of pools, so both the chart and the role leave it out of the checksum that causes a restart.
The role stores that checksum on the host instead of using a handler, which a failed run would forget.

## One node

Three processes with 2+1 on one disk would have needed no change, but a container runs one. The erasure code, staging and Raft already worked with 1+0,
so only the validation changed. Only a cluster's first pool can be 1+0, so no move lowers redundancy.

## Not tested

No pod ran under a real kubelet, and no unit under a real systemd; [the table](../docs/internals/testing.md#installation) has the substitutes.
