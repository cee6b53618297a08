# Open: requests are not admitted by their cost

**Found by** models that overloaded real processes. The causes come from reading, except where a profile is named. No fix was tried.

| How it shows | Cause | Intended fix |
|---|---|---|
| 10,800 concurrent listings of 40,000 objects with 2 KB of metadata took 4.8 to 7.3 GiB, against 2 GiB. | `catalogserver/list_pages.go` admits every scan, and ignores cancellation. Each opens 64 iterators, about 1 MB. | A semaphore for scans, and `ErrOverloaded` beyond a short queue. |
| PUTs of 1 MiB through 9 nodes took 1.4 to 1.7 GiB, against 1 GiB. | Such bodies need no reservation in the packer. They wait under the RPC server's 768 MiB, which the node's memory target omits. | Derive that limit from the node's memory. |
| 190 slow downloads of staged 8 MiB versions on each node took 3.9 GiB, against 2 GiB. | `drivestore/read.go` charges only frames to the read budget. `staging/read.go` allocates whole pieces before it waits: 77% of a heap profile. | Charge the pieces first, and return only the requested span. |
| Of 3,900 DeleteObjects of 1,000 keys, 1,058 to 3,690 got no response in 60 s. | A batch costs one request slot, and all advance together, two deletes at a time. | Admit by entries. |
| 5,000 buckets with one pending change each took over 2 cores without a client, and PUTs 11 to 16 s. | Each outbox runner clones the counts of all queues, under the applier's mutex. | Index the counts by destination. |
| In a move, a delimiter listing took 107 s above 200,000 purged keys. | `resolveItem` in `listing/merge.go` clears the deadline, and asks for one item, so it reads one key after another. ListObjectVersions sets no deadline. | Keep the deadline, resume inside the prefix, and resolve in parallel. |
| While a replica catches up, the p99 of PUTs is 0.4 to 2.2 s. | Bodies of up to 64 KiB of logged changes [pass no gate](../replication-costs.md#the-budget). | Charge old changes to the background budget. |
| On 1,000 nodes, a partition caused six control leaders in 35 s, and the first traffic 503s. | Bursts of dials. The [partial](../tunnels.md) [fixes](../cold-clusters.md) never ran on a cluster. | Measure again at that size. |

**The rule to build.** Every request is admitted by its cost, at the gateway and at the leader, and has a deadline. Overload ends when the load falls.

**Tests.** [Known issues](../../docs/known-issues.md#overload) names them. They count scans, bytes or simulated time, at a small size. Those of uploads and batch deletes start from the state that a flood leaves in the transport or in the delete slots, so
a fix in another layer must move them there. The delimiter's test has no reclaimer: a source now removes deleted versions in every state of a run, and the 107 s were measured before that.
