# An answer for every upload

## Problem

In each load of an archive on 64 machines (672 connections, about 2 GB/s), one or two PUTs got no answer for 30 s, and 20 to 500 got SlowDown.

The timeouts added up. A body of 64 MiB could wait 11 s for admission, 8 s for a buffer, and 18 s for each of four appends. A stream and a commit had no bound.
No log of those requests exists, so that they took this path is inferred. The slowest uploads of every later run did.

## Reproduction

16 processes with 12+4 on one machine, each in a network namespace with `tc tbf` at 50 to 97 MB/s each way, which is half of those machines' links.
`poolbench load --workload archive --versions 16000 --connections 168 --seed 1` stores 13 GB. Other work shared the machine, and the same build gave 15 to 84 slow uploads with its load.
So only the large differences mean anything.

| Build | Runs | Appends over 5 s | Uploads over 10 s | Longest store, s | 503 | MB/s |
|---|---|---|---|---|---|---|
| One timeout and the logs | 1 | 237 | 34 | 24 (the timeout) | 1 | 153 |
| Reservations at two members | 1 | 6 | 26 | 17 | 0 | 168 |
| The same at three, asked every 0.5 s | 1 | 54 | 32 | 24 | 1 | 166 |
| Two, and a connection for pieces | 3 | 0, 6, 7 | 7, 18, 65 | 23, 21, 24 | 0, 0, 4 | 137 to 169 |
| [Staged cells](staged-cells.md) too | 3 | 0, 4, 6 | 15, 45, 84 | 24, 18, 24 | 1, 0, 1 | 136 to 176 |
| Four members, and two parts of a body at a time | 3 | 0, 0, 0 | 8, 7, 5 | 14, 15, 16 | 0, 0, 0 | 166 to 174 |

The last two changes were measured only together.

| Cause | Evidence | Change |
|---|---|---|
| Bodies were pushed to a member however much it had. Closed-loop connections collect at the slowest, and acknowledgements follow offsets, so 70 KB waited 10 s behind them. | Four of 15 members had 80% of the slow appends. They waited for neither memory nor an offset. | A body above 1 MiB waits at its gateway until one of several members has room for it. A member admits a second's worth, oldest request first. |
| A piece shared its connection with bodies of 16 MiB and shards of 8 MB. On a full link one connection gets 2 to 4 MB/s. | Appends still took 8 s with about 32 MiB in flight. | Pieces have their own connection. |
| All versions and parts of a key go to one slot group. | One key had 43 of 65 slow uploads. | A third member is asked after 2 s, and a fourth after 6.5 s. Each costs an open extent, so not sooner. |
| The four appends of a body ran in turn. | The other slow uploads had 25 to 64 MiB. | Two are in flight. All four would take half of the gateway's buffers. |

All waits of an upload now share 24 s, of which 16 s until its first append is admitted. Time in which the server waits for the client does not count.

Rejected on paper:

- The gateway codes and stages the body, and the member only assigns offsets. That saves a transfer, but a slow or paused gateway then holds back every later acknowledgement of the extent.
- A member refuses bodies when it is busy. They have crossed its link by then.
- The member fetches the body when it has room. That needs no grant, but a reply is copied once more than a request.

## On separate machines

One load of 400,000 versions on 64 machines, at 1,719 MB/s, with reservations and staged cells: every request was answered, and 3 got SlowDown. 124 uploads took over 10 s.

One member had 354 of the 382 slow appends, and most of those waited for an offset: it acknowledged bodies faster than it wrote their stripes, until its backlog stopped all of them.
A member now admits no long body from three quarters of that backlog on.

Two later loads, at 1,839 and 2,129 MB/s, had no failed request. Their servers logged 10 and 0 slow uploads, and 182 and 106 slow appends. They ran on other machines and with other changes too.

## What remains

A body of 50 MiB or more leaves its gateway over one or two connections. If that node's link is full and slow, it can still reach the 24 s and get SlowDown.
