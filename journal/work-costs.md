# Where a move's bytes are copied

## The problem

A worker receives each byte and sends 4/3 of it. Workers avoided each set's preferred leader, and nodes whose round trips were 1.5 times their peers'.
But [leaders leave starved hosts](cpu-steal.md), and stay away for 15 minutes. In the `archive` rebalance on 80 machines (822da7b7), two source pools looked like this:

| Node | Copied, MB/s | Cores in use | Packets a second |
|---|---|---|---|
| The two preferred leaders, which did not lead | 0, 0 | 0.8, 0.6 | 2,900, 2,800 |
| The two actual leaders | 17, 11 | 1.9, 1.8 | 19,800, 20,900 |
| The median node | 13 | 0.9 | 4,700 |
| Nodes that lost 0.7 cores to their hosts, but were not slow | 8, 12 | 0.9 | 4,000 |

Relays were workers too, although a third of a set's requests passes each.

## Options

| Option | Verdict |
|---|---|
| Work out the relays from the map, as gateways do | A relay that declines is replaced, and no map says so. |
| Ask the members before each batch | A round trip for each batch, and 16 messages. |
| **Six free bits in every reply's header** | Chosen. A node knows its own role and steal, and workers and walks already hear from every member. |

The costs stay below 3, because a node runs two streams at most: a third would wait while another node is free. Steal counts only above the set's median, so half of the nodes always cost 1.
The reads of whole stripes use the same costs to leave out four members. Hard disks are exempt, because a walk starts its streams by the queue of its leader's disk.
Another model read the change, and found no fault.

## Small bodies among large ones

In that run's decommission the source's links were the limit, and sent 66 GB for 58. Its own nodes had copied 3.3 GB, and so sent 4.2 more: the batches whose mean body was under 16 KiB.
Those now go to the targets' nodes too, if their range has large bodies.

## What was no problem

Four changes of leader seemed to discard 1 to 1.7 GB each, because the progress steps back. The workers copied 58.4 GB for 57 that moved, so the [handover](walk-handover.md) works.
Compaction took 50 MB/s in the moves, and about 80 without one. Deferring it would only have flattered a move of two minutes.
