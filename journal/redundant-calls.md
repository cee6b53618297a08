# Can redundant calls hide a move from clients?

## The question

On 80 four-core virtual machines (822da7b7), alternating the links' budgets gave the price of an `archive` move:

| MB/s | 18 | 373 | 455 | 701 |
|---|---|---|---|---|
| PUT p99, ms | 44 | 51 | 53 | 59 |
| Range GET | 45 | 51 | 56 | 58 |
| Listing | 51 | 68 | 71 | 84 |

No link or disk is full. The tail follows the CPU time that the hosts withhold from the machines on a request's path. If a request depended on fewer of them, or on the faster of two, would the ratio fall?

## The experiment

Commit d05f521d has these switches. None is merged.

| Switch | What it does |
|---|---|
| `eager` | A leader sends each entry and read barrier to all voters at once, not to a quorum and one more. |
| `spare` | A batch of small bodies goes to m+2 journals, and needs m+1. |
| `hedge`, `member` | A late append is repeated at the slot group's second member, which is also preferred if it has less steal. |
| `list` | A listing asks leaders and followers at once, and two replicas of each source. |
| `relays` | Gateways call the leader directly. |

One pool of 16 machines drained into another, which served 3,000 requests a second. Five variants alternated, in six or seven periods of 6 s each. The run was not audited.
The periods at 3% of the budget [dropped connections](bugs/bug-gate-queue-looks-like-a-dead-peer.md), so they are a poor reference, and most copies were repeated.

| p50, p99 in ms | Copied, MB/s | PUT | Marker | Range GET | Listing | Appends at a member over 30 ms |
|---|---|---|---|---|---|---|
| Nearly paused | 6 | 18, 45 | 12, 28 | 16, 43 | 12, 31 | 1.1% |
| Moving | 445 | 20, 65 | 13, 39 | 18, 62 | 13, 36 | 3.0% |
| All switches, nearly paused | 8 | 15, 44 | 10, 29 | 13, 45 | 12, 33 | 0.6% |
| All switches, moving | 446 | 16, 57 | 11, 38 | 14, 63 | 13, 49 | 1.8% |
| The same with pieces of 1 MiB | 403 | 17, 60 | 11, 43 | 14, 73 | 13, 47 | 2.1% |

**The ratio did not fall:** 1.4 without the switches, and 1.3 to 1.4 with them, apart from listings. Single periods of one variant differed by a factor of two. The switches ran only together, so each verdict rests on its own queue.

| Switch | Verdict |
|---|---|
| `eager` | No gain: 1.5% of the commits took over 6 ms, and then 2.3%. |
| `spare`, `hedge`, `member` | They remove two fifths of the slow appends, with and without a move. That is the one real gain, but it leaves the ratio, and costs a further copy and open extent. |
| `list` | No gain: 2.3% of the rounds took over 20 ms, and then 2.5%. With one owner, only the sources' half and the barrier were tested. |
| `relays` | Probably the 2.5 ms of every median, at 28% more packets on the leader. The markers' p99 stayed. |

## What stands in the way

A commit's p99 stayed under 9 ms while a marker's was 39, and bypassing the relay did not help. That leaves the gateways and the clients.
One target lost 1.7 cores to its host when paused, and 1.9 in the move. Of the appends that it sent as a gateway, 2.3% and then 9.4% took over 30 ms, against about 1% and 3% elsewhere.

Such a node already gets fewer batches, reads and bodies. But every stripe has a shard on it, and it cannot pass its clients on. On these machines only the rate then changes the ratio:
by the first table, PUTs and range GETs reach 1.25 at 450 to 550 MB/s, and listings sooner.
