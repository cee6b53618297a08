# Control plane

## Who computes a transition

The planner needs measurements from every set, and floating point. Options:

- Log the command and compute in Apply. Every voter then needs the same measurements (65,536 tallies) in the log and
  bit-identical arithmetic across releases.
- Compute on the leader and log the result, with a compare-and-swap on a state version. Handoff steps of 125 sets would then
  commit one after another, while writes to their slots wait.
- Compute on the leader and fence by a token that each coordinator logs first. Chosen: steps commit concurrently and share
  fsyncs, and a proposal with an unknown outcome simply ends the coordinator.

Commands only log the desired state. One worker per node and one per set reconcile towards it, so a new leader has no recovery
code beyond deciding a pending map and unfreezing buckets. It repeats the acknowledgement round instead of aborting, because a
decommission moves the control leadership just after it starts, and an abort would refuse a quick stop for no visible reason.
`TestLeaderCrashAtEachStepOfAStart` cuts the leader's power at 15 points one round trip apart.

## Health at 1,000 nodes

Heartbeats to the leader would be a second mechanism next to publication, and cannot be asked for on demand. Instead the reply
to a publication is the health report. The leader polls at most 25 nodes a second when idle, and `status` polls at once.

Bytes per node for a start, on a map of 1,000 nodes (`TestStartSendsNoTopologyToAThousandNodes`):

| Message | Bytes | For all nodes |
|---|---|---|
| Whole map, gzip (the first version) | 69,711 | 70 MB |
| Pending map without the topology | 2,794 | 2.8 MB |
| Activation, by epoch | 108 | 0.1 MB |

On 80 processes, `decommission start` took 0.42 s and 1.0 s from the CLI's start to its exit, on a 32-core machine that
other work kept at a load average of about 200.

## Counters that never go backwards

Each set's report is replicated, but a sum over the sets that answer drops when one is unreachable after a leader change. So the
leader logs each changed report and shows only logged sums.

The ETA divides the remaining cost (bytes plus 4 KiB a version) by the recent rate. The first version dropped the time before the
first batch and the oldest quarter of the samples, to skip the warm-up. That passed in simulated time and failed on real processes,
where batches finish in bursts: it said 2.3 s at 18% and 51 s at 21%, with about 13 s left. The window now runs from the start
(or 10 minutes back) to the last burst, and the ETA counts down between bursts. One run each, 600,000 versions, 1,000 requests/s:

| Throttle | Duration | ETA and true remainder at 20% | At 50% |
|---|---|---|---|
| 20 MiB/s | 31.8 s | 23.5 s, 25.0 s | 15.9 s, 15.0 s |
| max | 3.7 s | 3.1 s, 2.6 s | 0.8 s, 1.5 s |

## Control voters

Five voters survive two failures, but a 12+4 pool promises four, and the voters can all be in one set. The group therefore has
2m+1 voters for the largest m. Voters are not spread to each new pool: that would move the leadership just when a run starts.

## Splitting the coordinator and the agent

The coordinator had 27 fields and 90 methods, and the agent 26 and 65. Decisions read the observations under a mutex between
calls, so a race could be tested only by timing a whole simulated cluster.

Packages for each job were rejected: every job reads the same replicated state and observations, whose fields would all have had to be
exported. Each job is a type instead, with only the parts that it uses as fields, and its decisions are functions of a
`clusterSnapshot`. Copying the observations for each decision costs one map clone for the nodes and two for the sets. The scripts in
`internal/control/testdata` run in 0.2 s together.

A map command now gathers its input before it takes the map's lock. It had held the lock for up to 30 s while it waited for servers
and drive checks, and a full set could not divert its slots meanwhile. That widened an old race, which the simulation found in 2
of 16 seeds: an emptied server took its old ID from the leader's poll just before `node replace` evicted that ID. A reserved server now refuses
IDs from before its reservation.

## Status without asking the sets

A status asked every set for its summary and its shards, and the second question went to every member, whose leader polled
every drive: about 50 messages for each set of 16. The nodes' replies to the leader's poll now carry their replicas' roles and a leader's summary. The answer
about shards is cached, and holds until a member's node restarts, returns or changes a drive's state. Only a set with such a change or a problem is asked, and a
background check every 5 s or more finds damage that no restart announces.

The replicas' roles also give an unavailable set its true cause: nodes down, a restarted voter that cannot be confirmed, or empty catalogs.

The planner reads counters for each slot, never records. On one 3+1 set with emulated hard disks (`test/capacity`, one run each on a busy
machine), at 5,200 and at 52,000 extents of 25 versions: `status` and a dry run cause no seek at either size, and the start and end of an
empty rebalance 59 and 71.

With 1,040 nodes and 4,160 drives, computing a status takes 21 ms, or 30 ms with 3 of 16 racks down, and a round of maintenance 54 and
146 ms, every 8 s (`BenchmarkLargeCluster`, five iterations on a busy machine).

## The control log stays on the drives

On hard disks its syncs took 15% of a voter's disk during a run, so progress is now logged once a second. Moving the log to `catalog-dir` would
remove the rest. But the first voters all lie in the first pool, so a wrong or emptied `catalog-dir` there would then take the control
group too, and with it the `status` that explains the mistake.
