# Reading the least busy shards

## The problem

On 80 machines a decommission was no faster than the rebalance (551 against 478 MB/s), although it has four times the targets. Its limit is the 16 links of the source: 1,000 MB/s at a budget of 62.5.
One source link was 99% full, and the others 59 to 78%.

## A model of the 80 machines on one

The real shape needs 300 GB and 15 cores for minutes. A first attempt at half its size took 30 GB of tmpfs and 42 GB of memory, and was stopped.
So we divided every size and rate by eight, in a build overlay: cells, buffers, batches, queues, bodies, link speeds and disk rates. Times and counts stay.
Shard files keep only the trailers of zero frames, and each run starts from one archive of the loaded cluster. It runs 80 processes on five cores.
**Rates from it are multiplied by eight, and it says nothing about latency.** Every node counts as having clients. No run of it was audited.

It showed the same picture: in every 6 s, one source link was full, the emptiest carried half as much, and the mean was 78%.
An extent has its data on 12 of the 16 drives, and a stream stays in one extent for many seconds. So all streams end up waiting for whichever drive most of them need.

| Link crossings for each moved byte | Least with repacking | Measured, with the compactions |
|---|---|---|
| Rebalance | 2.27 | 2.42 |
| Decommission | 2.25 | 2.31 |

The fullest links already carry their minimum: 4/3 of each byte into a rebalance's target, and each byte once out of a draining source. Fewer crossings would relieve only the others.

## Options

| Option | Verdict |
|---|---|
| The leader chooses the next stretch by its data drives | Rejected on paper. It evens out the seconds, but the busiest drive still had 19% more than the mean over the whole run, and it knows nothing of a slow machine. |
| Each worker remembers the members' response times | Rejected on paper. A worker reads once in 2 to 4 s, so all would avoid the same four drives too late. |
| **Ask all members for their queues before each read, and read the k shortest** | Chosen. It costs 16 small requests for 24 or 96 MB. |

A parity cell is requested like a data piece, with the fill of a full stripe, so the drives needed only the request for their queue. Short stripes have several versions, and stay with their data shards.
A stripe with a missing cell falls back to the old path.

The first version did this for all background reads. A review found that a compaction does not compare the upload's CRC, so wrongly computed parity would have replaced intact data shards.
Only moves use it now. They would have called such a body unreadable, so they first copy it again without parity.

## Measurements

The model, one run each, in MB/s. The limits are 750 and 1,000.

| Build | Rebalance | Decommission | Source links in the decommission: emptiest, mean, fullest |
|---|---|---|---|
| 3fb68173 | 602, with read buffers of an eighth of their size | 743 | 42, 46, 55 |
| The least busy shards | not run | 867 | 55, 55, 55 |
| and 48 streams with buffers of one stripe | 692 | 878 | 52, 55, 56 |

A fifth of the bytes is decoded. From its sixth second to its last six, the decommission now keeps every source link at 99% of its budget.
The rebalance had 24 streams, each limited by its worker's link, which left the target's links at 87%; with 48 they are at 99%. The rest of both is the start and the end.

### Batches

With budgets of 94 MB/s, and ten requests charged for each sync, the targets' write budgets limited the rebalance: over half of its batches had the least size of 144 MB.

| Least batch of a stream, at the start and at the end | Rebalance | Decommission |
|---|---|---|
| 144 MB, and shrinking from the middle of the run | 668 | 1,358 |
| 288 MB | 800 | 1,274 |

We chose 288 MB at the start and 192 MB at the end, below which a compaction would merge the extents. That pair has no run of its own here.

A wrong turn: the first run of the change showed no gain. The overlay had divided the read buffer twice, so no read covered a stripe. That is also why short reads now end with a stripe.
