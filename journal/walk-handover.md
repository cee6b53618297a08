# Copies that outlive a change of leader

## The problem

On 80 machines, five transfers of leadership [discarded 17% of a rebalance's copies](cpu-steal.md#result). A walk ended with its leadership, and cancelled up to 48 streams of up to 576 MB.
The later commits only made transfers rarer. `TestTransferOfLeadershipDiscardsNoCopy` copied 1.49 bytes for each byte moved.

## Options

| Option | Verdict |
|---|---|
| Delay the transfer until the streams have ended | Rejected on paper. Clients would wait for a starved leader for another 15 to 30 s. |
| The streams finish, and the successor waits for them | Rejected on paper. The disks idle while the last streams end and their imports are archived. On fast links that takes longer than repeating them. |
| **The streams finish, and the successor leaves their extents for last** | Chosen. The test copies 1.00 bytes for each. |

A worker imports and removes by itself, so it needs its leader only for permits. The former leader grants those unless migration is paused, the run is ending, or the rate is fixed, in which case the successor has the whole rate.
The successor asks the voters for the extents that such streams read. A voter of an older build, or one that does not answer, counts as having none.

## Limits

- A leader that crashes or shuts down still loses its streams, because their calls end with its connections.
- Small bodies that are copied ahead, and batches in key order, are still repeated. Those take a few seconds.
- Both leaders ran their full number of streams for a while, and whole extents waited. [ends-of-a-move](ends-of-a-move.md#links-the-long-tail) changes both.
- It has not run on many machines.
