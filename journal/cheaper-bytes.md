# The CPU time of a moved byte

## The problem

On 80 machines (822da7b7) a move of an archive added 17 to 20 cores, of which the servers used 8 and the kernel and the network's tunnel the rest.
`BenchmarkCopy` runs the copy alone, in one process: 5.3 to 6.5 ms for each MB, of the servers' 13.

| In its profile | Share |
|---|---|
| System calls: sockets and direct I/O | 26% |
| AES-GCM, on each of 2.3 crossings | 21% |
| Fresh memory, mostly for a stream's first buffers | 19% |
| Copies in memory, none above 3% | 14% |
| CRC32C of the frames, 3.7 times; CRC64 | 5%; 1% |
| Reed-Solomon | 2% |

The largest single waste was outside the copy, and showed only in the machines' own profiles, because a loopback link has no counters.
The budgets read the kernel's counters of the link and the volume up to 200 times a second each, and opened the file every time. That was 4.8% of the servers' CPU time, or a fifth of what the move added.

## Changes

| Change | Its own gain |
|---|---|
| The counters' files stay open | A read takes 2.5 to 2.9 µs, from 26.7 to 28.3. |
| A drive's reply is queued without a copy | Large reads take 1.56 to 1.65 ms for each MB, from 1.68 to 2.17, in four alternated runs. A copy allocates 58 to 74 MB for 200, from 70 to 90; its CPU time did not measurably change. |
| A piece of 256 KiB is one write | It was two, since the records' headers did not fit. Not measured by itself. |

## Tried, or rejected on paper

| Option | Verdict |
|---|---|
| Huge pages for the large buffers | 0.24 ms for each fresh MB, against 0.28, and 2.8 the first time. |
| Encode and seal in blocks that fit the cache | At most 2% of the copy. |
| `SO_RCVLOWAT`, pieces that fill whole packets, cubic | [No gain](spaced-reads.md#the-probe) on the virtual machines. |
| Shipping shards | It saves one crossing of 2.3, on the workers, which can be put where few clients wait. The fullest links gain nothing: a rebalance's targets would also receive the 14% of garbage, and a draining source would send 4/3, which caps it at 750 MB/s. |
