# A model's check of format version 5 under faults

A model that wrote none of the code recorded what clients sent to real processes and got back, and checked the record against [the guarantees](../../docs/guarantees.md).
It found no loss and no wrong answer. The builds were d292a122 and 7effe634, on one busy machine. The scripts of the nine runs below are not in the repository.

## Promises and their checks

| Promise | Check |
|---|---|
| Acknowledged operations survive, and a move changes no version list | Keys with one writer, versioned and unversioned, have a model of their IDs, order, times, metadata, tags and markers. Every reply and a final audit must match it. |
| Removal needs proof | The audit reads those keys' bodies after a cold start without the retired pool, with m nodes of each other set off. |
| Start and stop need every node | A stop with a node down is refused. After a power loss during a command, the exit status agrees with the state. |
| Reads are current | Eight writers and two readers share two keys. The final version list must agree with the real-time order of all requests, and with each `If-Match`. |
| An abandoned or retried write undoes no later one | Five of those writers close their connection after 30 ms to 2 s. Three use boto3, and send each attempt to a random node. |
| Bucket changes and revocations hold on every node | Each change is read back through a random node, and again at the end. Revoked keys are tried throughout. |

## Runs

Each run adds a third pool under load, and retires the first, so control votes move twice. Pools are 2+1 unless stated. A power loss shuts XFS down without a flush of its log.

| Faults | Build | Requests, without boto3's |
|---|---|---|
| 11 power losses of all nodes; 3 with a pool left off and `cluster resume` | d292a122 | 15,987 |
| 12 partitions (one-way, one link, one pool), each with a restart | d292a122 | 18,361 |
| 30 cuts of 0.3 to 2.5 s from gateways to leaders | d292a122 | 9,475 |
| 58 pauses | d292a122 | 15,188 |
| Those kinds without power losses, 4 emptied nodes, stops and rebalances | d292a122 | 39,348 |
| 27 restarts from f5cd6ea, back and forth; `cluster upgrade`; 18 pauses | d292a122 | 22,676 |
| 22 power losses: during the recovery from another, behind a partition, with an emptied or a stale node | 7effe634 | 38,870 |
| The same with 4+2 pools, 14 power losses | 7effe634 | 19,282 |
| 34 power losses, 30 of them while `pool add`, a start or a stop was pending | 7effe634 | 35,776 |

The runs also made 20,145 boto3 calls, of which 419 succeeded on a retry, and 3,281 acknowledged bucket changes. They tried 487 revoked keys 5,856 times.

On 7effe634, `test/independent/run-upgrade.sh` (109,999 operations) and `run-operator.sh` (87,181) passed too.

## The checker can fail

- On f5cd6ea, the run with short cuts had 25 attempts that were applied after their retry, and 462 writes that an abandoned one followed. The new build had none.
- The run with pauses passed on f5cd6ea too, so it says little about late writes. The evidence for a paused gateway is a separate script with nginx, which loses four of eight keys on f5cd6ea and none now.
- After each run, the checker reported a dropped version, a stale read and a late write that were put into the record, and a version that was deleted outside the model.

## Not tested

- Clock errors, full or slow drives, clones, diverged catalogs, a successful `cluster recover`, and imports under faults.
- Late bucket changes, late deletes, and settings with more than a few hundred buckets.
- Sets wider than 4+2, pools of several sets, separate machines, and more than a few hundred requests a second.
- A power loss that drops unsynced direct writes: the loop devices keep them.
- Multipart uploads, tiering and Object Lock under partitions or power losses. Only the two scripts of `test/independent` used them.

## The change to the test of an import into a full cluster

The same model read [that change](../bugs/bug-import-into-a-full-cluster-flakes.md), and approved it. The assertions on the status, the downloads and the completion remain.
The stall no longer has to begin within a minute of the start, but within 25 s of the last stored key, which a listing shows.
