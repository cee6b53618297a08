# Winning back the CPU of a request

## Problem

[request-cost](request-cost.md) ended with peak GETs 9% below 0.1.0 (d0991ed), 21 to 29% more CPU for each request, and an untraced gap.
The target was peak GETs and PUTs within 5%.

Times are from `poolbench serve --connections 2048 --versions 300000` on a 32-vCPU machine that ran nothing else, with today's generator for
both builds. Its host withheld up to 15 cores at times, and each stolen core adds about 5% to the CPU of a request, so tables give that figure.
One whole series was unusable for that reason. `git log -- experiments` finds the scripts and a patch with every switch.

## Counts

For each GET, from `perf stat` and heap profiles on a busy machine. Counts that depend on batching vary by a fifth there.

| | 0.1.0 | Before | Now |
|---|---|---|---|
| Allocated | 10.4 KB in 53 objects | 11.7 KB in 67 | 8.6 KB in 62 |
| Socket reads, writes | 1.5 to 1.7, 1.4 to 1.5 | 2.9, 1.8 | 2.6, 1.5 |
| TLB flushes | 0.06 | 0.28 | 0.09 |
| Page faults, all three at one time | 1.5 | 2.3 | 1.9 |

"Before" in the last two rows already has changes 2 to 6. Messages (1.1) and context switches (0.6 to 0.7) do not differ.

**A 3 s case runs in a new heap.** A node's heap goal is about 330 MB and its resident memory 130, so most allocated pages fault. That is 3 to 8 µs of a GET,
and about 24 in a machine's first run, where the host faults too. It was one source of the unexplained differences between series.

## Changes

| | Change | Gain by itself |
|---|---|---|
| 1 | The fields of `s3api.request` that are written first come last. The struct often ended in a new page, which was read first, so the kernel mapped the zero page and then interrupted the other CPUs to replace it. | TLB flushes 0.28 to 0.09. The faulting function took 2 µs. |
| 2 | One timer polls for disconnects, response buffers are taken late, and an upload's request is not copied | 0.7 KB and 5 objects for each GET. Not timed alone. |
| 3 | An upload's timer is not reset at each stage | Not timed. The timer took 6 µs of a PUT, 1.6 of it in changes of stage. |
| 4 | Raw socket calls (package `socket`) | 1 to 4% |
| 5 | A connection with 24 pending calls pauses 1.5 ms after a small write (`rpc/write_pause.go`) | Up to 7% |
| 6 | Buffers are recycled from 1 KiB, not 16 | 2.3 KB and 3% of a GET; nothing for a PUT. The tests of `extent`, `objects`, `catalog`, `repair`, `migration` and S3 pass if each released buffer is overwritten. |

Server CPU in µs with change 2, in three alternating runs of 2.5 s, and the stolen cores:

| | GET | PUT |
|---|---|---|
| 0.1.0 | 160 (4.2), 122 (0.5), 123 (0.1) | 242 (4.0), 161 (0.5), 155 (0) |
| Nothing more | 173 (5.1), 163 (1.7), 156 (0.1) | 264 (7.5), 204 (0.2), 204 (0.1) |
| Raw calls | 173 (4.9), 155 (0.1), 155 (0) | 228 (4.6), 205 (0.3), 197 (0.1) |
| and the paced poller | 160 (4.3), 146 (0.6), 148 (0.2) | 221 (4.5), 193 (0.6), 203 (0.9) |
| **or the write pause** | 160 (3.6), 144 (0), 154 (0.3) | 210 (0.8), 190 (0), 203 (0.7) |
| or small buffers | 173 (4.6), 149 (0), 151 (0.1) | 240 (5.0), 202 (0), 206 (0) |

**The poller stays out.** The write pause gains about as much in 45 lines instead of 400, and acts only on a backlog. Consensus shares those connections, so a
one-way message ends the pause. Changes 4 to 6 are each below the 10% at which a mechanism stays, and were judged together.

Not tried: a smaller heap reserve would remove the page faults from this benchmark, but collect more often in every other case. Pooling `s3api.request`
would save 0.5 KB, at the risk that a goroutine that outlives its handler sees another request's identity.

## Each part with the AWS SDK for Go

6 nodes with 8 processors each, 3,000 requests a second of 1 KiB in an open loop, 80% PUTs, no TLS, for 5 s. The five clusters ran at the same time on one disk.
The host was contended in the first of the three runs.

| | Server CPU, µs | p99, ms | The part saves |
|---|---|---|---|
| Fast path and governor | 733, 868, 861 | 72, 39, 29 | |
| Without the fast path | 796, 905, 915 | 71, 34, 26 | 4 to 8% |
| Without the governor | 811, 968, 942 | 68, 37, 27 | 9 to 10% |
| With raw calls | 743, 855, 837 | 62, 38, 28 | -1 to 3% |
| With the poller | 746, 888, 859 | 98, 36, 29 | nothing |

The runtime `linkname` affects only large transfers. At 8 requests of 16 MiB a second, each cost 126, 116 and 116 ms without it, and 131, 114 and 114 with it. It stays out.
With this client no part clearly reaches 10%, and none lowers the p99. The fast path and raw calls stay for the peak rate, each with a test against the standard library.

## Result

Three alternating runs of 3 s. In the third, the host took one more core from the new build.

| | GETs a second | µs | PUTs a second | µs | Markers a second | µs |
|---|---|---|---|---|---|---|
| 0.1.0 | 148,800, 162,500, 142,900 | 141, 126, 140 | 93,800, 95,400, 84,100 | 189, 160, 185 | 161,400, 176,200, 154,800 | 114, 104, 117 |
| Now | 150,400, 150,100, 124,100 | 148, 139, 168 | 103,900, 97,400, 81,700 | 190, 195, 229 | 167,200, 163,000, 138,500 | 118, 118, 138 |
| Without 4 to 6 | 156,800, 136,300, 104,200 | 144, 161, 190 | 103,100, 92,000, 71,100 | 189, 207, 251 | | |

PUTs meet the target. GETs meet it by the medians, but the pairs differ by +1, -8 and -13%, so a gap of about 8% is probable. The CPU of a request is still higher.
This series does not resolve the gain of changes 4 to 6: they lost the first run, and the third had 3 stolen cores without them.

With and without 4 to 6, in the two quiet runs:

| | With | Without |
|---|---|---|
| Mix at 50,000 a second: p50, p99 in ms | 7.0, 15.2; 7.6, 16.6 | 7.1, 17.4; 7.7, 20.5 |
| One sequential client: GETs, PUTs, markers a second | 1,660, 539, 929; 1,476, 475, 821 | 1,390, 533, 964; 1,384, 463, 835 |

In the third run the mix's p99 was 25.9 ms with 2 stolen cores, against 23.0 with 0.4.

## What remains

`perf record -g` of both builds, in µs for each request, by the innermost package. Recording adds about a tenth. The first two columns are from two quiet pairs
with the poller and change 2, and the last from one pair of the final build.

| Added | GET, poller | PUT, poller | GET, final | Cause |
|---|---|---|---|---|
| Sockets, `rpc`, scheduler | 3 to 7 | 0 to 1 | 15 | Without the poller, each request has a failed read and wakes its own thread |
| `s3api`, `httpserver`, `auth` | 3 to 5 | 3 to 4 | 7 | Shares of the budget, a context for each request, and the fault of change 1 |
| `objects` | 1 | 6 | 2 | A GET checks its body's CRC, and a PUT has a timer |
| `extent`, `drive` | 2 to 3 | 5 to 6 | 3 | The drive scheduler and the age of operations; a fifth more bytes written, and the reserve's first files |
| `catalog`, `record`, `codec` | 1 to 4 | 4 to 5 | 4 | Validation and digests of records |

The causes name the functions that gained; none was switched off to confirm it. Nearly every package is a tenth or more slower in the final pair, `auth` included.
Colder caches without the poller's bursts would explain that, but the machine has no cache counters, so it is not proved.

## Against f5cd6ea, with 2m+2 voters and the features of format 5

`poolbench serve list get put --connections 2048 --duration 2500ms --versions 300000` on an idle 32-vCPU machine, three alternating runs. A temporary patch
added a pool, decommissioned the oldest and repeated the cases. Thousands a second, and server CPU in µs.

| | GETs | µs | PUTs | µs | Listed entries |
|---|---|---|---|---|---|
| f5cd6ea | 122, 133, 150 | 181, 155, 145 | 79, 85, 95 | 263, 218, 204 | 147, 160, 188 |
| 81e418b8 | 117, 121, 129 | 187, 186, 178 | 76, 77, 78 | 266, 265, 268 | 155, 173, 178 |
| 81e418b8 with the HTTP fast path | 127, 131, 142 | 171, 162, 157 | 83, 80, 86 | 242, 246, 236 | 163, 165, 188 |
| After a move: f5cd6ea | 135, 137, 141 | 158, 152, 153 | 88, 91, 97 | 233, 218, 207 | 215, 192, 207 |
| After a move: with the fast path | 122, 130, 134 | 171, 162, 166 | 83, 86, 85 | 243, 239, 242 | 209, 203, 187 |

**The target of 5% is missed: GETs and PUTs are 9% slower by the medians.** With the [fast path](s3-http-layer.md) they would be 2 to 3% slower, and 6% after a move.

A PUT also takes 11 to 13% more CPU time with the fast path. Profiles of one 4+2 set, on a busy machine, show no large item:

| Cause | Share of a PUT |
|---|---|
| The sixth voter: a sixth of the 30% that all voters spend on applying, flushing and their logs | 5%, by that arithmetic |
| Confirmations of [late writes](late-writes.md): 0.05 more messages, and 0.11 with 20,000 keys | not separated |
| Settings: the bucket and the key are looked up in a tree, on each voter too | 1.3% |
| `s3api`: a timer for the owner's budget, and the checks of policies | 1.3% |

None was tuned. The cost is the same below the peak, which fits the rise of `BenchmarkEvents` from 289 µs to 317 and more. We suspected that a leader now sends each entry at once to
four followers instead of two, but three cost as much. `serve steady --rate 15000 --pools 1`, three alternating runs of 6 s on 12 cores with a shared disk:

| | Server CPU in µs | p99 in ms |
|---|---|---|
| f5cd6ea | 265, 274, 280 | 26, 35, 34 |
| fec34cc5, which has the fast path | 297, 308, 309 | 38, 50, 44 |
| 9fd1817b | 348, 336, 328 | 33, 37, 33 |
| The same without the spare follower | 344, 325, 339 | 91, 41, 45 |

## Against f5cd6ea, with format 6

`poolbench serve get put steady --rate 10000 --pools 1 --connections 512 --duration 5s --versions 100000`, in memory. The four clusters ran at the same time on a busy machine, three times. Server CPU in µs, sorted.

| | GET | PUT | Writes at 10,000 a second |
|---|---|---|---|
| f5cd6ea | 143, 151, 156 | 176, 187, 191 | 230, 372, 380 |
| Format 6 | 191, 191, 200 | 227, 255, 258 | 334, 438, 458 |
| With profile-guided optimization, from 32 machines in a move | 188, 190, 206 | 229, 257, 258 | 320, 463, 469 |
| With `MADV_HUGEPAGE` on the heap | 179, 186, 194 | 210, 220, 223 | 310, 395, 415 |

**The gap is about 30% in this shape, and nothing was won back.** In one pair of profiles, `net/http` in place of the fast path was 32 of a GET's 61 additional µs, and 27 of a PUT's 77. The packages that the sixth voter
runs, Pebble, the state machine and `rpc`, added 25 µs to a PUT. A GET's other large item was a larger memtable at that moment. Admission and the backlog's tracking take about 1%. No other function gained more than 2%.

Huge pages stay off. With the kernel's default `defrag`, a fault in an advised range compacts memory directly, and a storage node's page cache leaves none free. A kernel with `enabled=always` uses them without that stall; we did not measure it.
