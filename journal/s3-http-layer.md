# The CPU cost of the HTTP and S3 layer

## Problem

The targets are 80,000 PUTs and 120,000 GETs a second on 32 cores, load generator included, and every core
that serving does not need goes to a move. In the first profile of 1 KiB GETs (6 nodes, 4+2), net/http's connection
goroutines used 51% of the servers' CPU:

| Part | Share of server CPU |
|---|---|
| The socket's write and read, which no server avoids | 13% |
| net/http: parsing, the background read, deadlines, cloning and sorting the response header | about 18% |
| Signature verification | 4% |
| The rest of s3api, and the catalog client | 18% |

All figures here are from a 32-vCPU machine at a load average of 100 to 170 from other work.
Absolute times are inflated; compare only the figures of one run.

## Choices made from the start

None of these was measured against its alternative.

- Signing keys are cached by secret and scope, with pooled HMAC states. Verification takes 1.8 µs and allocates nothing (`BenchmarkAuthenticate`).
- Listings append their XML to a pooled buffer: 0.46 ms for 1,000 versions (`BenchmarkEncodeVersionPage`), a tenth of the time that
  200,000 entries a second allows. Every other document uses encoding/xml.
- A response's header values share one array, and metric series are cached by route and status.

## Options for HTTP

1. **net/http alone** (the parent of commit 5865f4c).
2. **Another server library.** Not built: s3api, the admin API, the console, metrics and pprof all use net/http's types, and an adapter would copy each request.
3. **A fast path in front of net/http** (5865f4c, package fastpath). It serves a strict subset of HTTP/1.1, and gives the connection to net/http at the first
   request outside it. It never rejects a request, so chunked bodies, `Expect` and malformed input keep the standard library's behaviour.
   `FuzzParseHead` requires that net/http reads each accepted head as the same request.

Both binaries ran at the same time, three times, with
`GOMAXPROCS=2 poolbench serve get head put --pools 1 --versions 30000 --duration 4s --dir /dev/shm`. Server CPU per request in µs, all nodes together:

| Request | net/http | Fast path | Mean gain |
|---|---|---|---|
| GET | 208, 190, 216 | 174, 174, 193 | 12% |
| HEAD | 181, 179, 172 | 165, 157, 171 | 7% |
| PUT | 252, 296, 263 | 233, 255, 237 | 11% |

I had expected 15 to 20%. Option 3 stayed until the measurement below. It cost 600 lines, and a client's disconnection no longer cancels a fast-path request: the request runs to its
own timeout. Copies and management requests, which can run for long, therefore go to net/http. boto3 and the aws CLI send `Expect` with uploads,
so their upload connections gain nothing.

What remains in a GET is flat: socket calls 14%, signature 5%, parsing 3%, the response head 1.5%.

## The fast path, the poller and raw socket calls, each alone

The figures above came from a loaded machine and from the load generator only. So each of the three was switched off in turn in d0991ed,
on a 32-vCPU machine that ran nothing else. The rule: keep what saves real clients 10% of the server's CPU or p99.

- `poolbench serve get put steady-mix --duration 4s --versions 100000`: 18 nodes, 512 connections.
- The Go SDK, open loop at 6,000 requests a second on 6 nodes, a little above an archive's rate per node.
- boto3, 24 processes in a closed loop on 6 nodes, about 2,100 requests a second.

The SDKs sent 80% PUTs and 20% GETs of 1 KiB, without TLS, which favours the three parts. Server CPU per request in µs, and p99 in ms, in three runs:

| Without | GET | PUT | Mix | Go SDK | boto3 | Go SDK p99 | boto3 p99 |
|---|---|---|---|---|---|---|---|
| nothing | 279, 179, 194 | 348, 230, 236 | 332, 279, 283 | 486, 481, 470 | 815, 781, 738 | 12.4, 11.8, 11.2 | 19.7, 19.7, 18.2 |
| the fast path | 230, 219, 211 | 309, 277, 259 | 343, 319, 317 | 535, 518, 508 | 851, 789, 708 | 11.8, 11.5, 11.0 | 20.3, 19.9, 18.2 |
| the poller | 213, 182, 186 | 251, 223, 222 | 295, 298, 297 | 490, 487, 486 | 867, 836, 815 | 14.1, 13.3, 12.4 | 21.3, 20.7, 20.4 |
| raw calls | 235, 198, 184 | 270, 245, 223 | 307, 296, 289 | 533, 502, 498 | 916, 845, 798 | 13.3, 10.7, 11.3 | 20.0, 19.1, 18.3 |
| all three | 224, 234, 221 | 272, 290, 269 | 320, 324, 332 | 535, 546, 523 | 755, 811, 767 | 11.2, 11.5, 10.2 | 17.7, 19.0, 17.6 |

The host was contended during the first run. CPU saved, by the medians:

| | Load generator | Go SDK | boto3 |
|---|---|---|---|
| Fast path | 11 to 15% | 7% | 1% |
| Poller | -6 to 5% | 1% | 7% |
| Raw calls | 2 to 4% | 4% | 8% |
| All three | 13% | 10% | -2% |

All three are deleted, about 1,200 lines without their tests. Only the fast path reached 10%, and only for the generator. The poller's 11% of the
Go SDK's p99 is a cost of the other two: without all three, the p99 is lowest. Median peak rates did not fall for PUT (47,900 with, 49,700 without),
and fell by 8% for GET (83,800 and 76,900). The mix's p99 was 16 ms with and 21.5 without, but it ranged from 15 to over 1,000 ms in one variant.
The fast path also hid disconnects, so a request for a paused tier kept its buffer after its client had left.

## Shares of the budgets

One semaphore for requests and one for buffers let 256 reads of a paused tier, or as many slow readers, refuse everything else.

| Option | Why not |
|---|---|
| A fixed part for each kind of request | Most of the budget idles, and one slow client still blocks its whole kind. |
| Abort the transfer that has been blocked longest | The kernel wakes a writer only after a third of its send buffer has drained, over 1 MiB. A reader at 300 KB/s looks stalled, so under pressure none would finish. |
| Give a slow download's buffer back | The blocked write points into it. Copying to a small buffer would tax every download. |
| **A limit that is a multiple of what is free** | Chosen (`s3api/budget.go`). A lone client loses a quarter of the budget. |

## More connections than a node allows

On 64 machines with 74,000 connections, one node had reset connections and another had not answered for 30 s, and their logs were not kept.
The load was repeated on one machine: five `poolbench run --rate 0 --mix put=1 --connections 14800` for 60 s, against 6 or 8 nodes on 6 cores.
That is 12,300 or 9,250 connections a node, past the limit of 8,192 (7,500 since, at 20,000 descriptors). The machine was busy, so only the counts compare.

| At the limit | Nodes | TCP resets | Dropped by a full backlog | Slowest request |
|---|---|---|---|---|
| 0.1.0: close any connection between requests, or else the new one | 8 | 388,000 | 0 | 4 s |
| | 6 | 1,101,000 | 55,000 | 9 s |
| New ones wait; close those idle for 1 s; rotate busy ones | 6 | 2,100 | 335,000 | 44 s |
| and refuse when the backlog is 3/4 full | 6 | 1,208,000 | 155,000 | 9 s |
| | 8 | 154,000 | 2 | 9 s |
| **and spare a connection with an unread request** | 8 | 59,000 | 0 | 8 s |

- The resets are explained: 0.1.0 closed connections whose next request had already arrived. Those that remain on 8 nodes are of clients that sent nothing for over a
  second, because the generator was starved too. It does not watch an idle socket as HTTP libraries do, so it writes to the closed one.
- A silence of over 30 s appeared only in the third row, where the kernel dropped connections from a full backlog and clients repeated their SYN at
  growing intervals. 0.1.0 also overflowed its backlog here. Without descriptors it shows both symptoms: at `ulimit -n 1024` its poller dropped each connection
  that it could not duplicate, and `net/http` then accepted one a second, so a new client waited 30 s. Which of the two the original node met is not known. Both are now prevented, and `status` names a node at its limit.
- Refusing costs resets, from a generator that reconnects at once. A refusal that an SDK retries with backoff was preferred to a silence.

## Memory under overload

The first design reserved 16 MiB for each streamed body, so 64 slow downloads would have taken a node's whole 1 GiB budget. Packages objects and extent
bound their large buffers themselves and fall back to small ones, so a stream now reserves 1 MiB. With 1,024 stalled large uploads and 7,168 stalled small ones,
the node had allocated 2.8 GiB and answered further requests with SlowDown (`TestOverloadGivesSlowDownInBoundedMemory`).

## The cost of the whole release

d0991ed against 5033e7e, alternating, medians of three runs of `poolbench serve --connections 2048 --duration 3s --versions 300000`:

| | GET | PUT | Marker | PUT of 64 MiB | GET of 64 MiB | Rebalance | Decommission |
|---|---|---|---|---|---|---|---|
| 0.1.0 | 152,000/s, 129 µs | 97,100/s, 159 µs | 172,100/s, 102 µs | 1,430 MB/s | 2,974 MB/s | 159,100/s | 159,300/s |
| Now | 127,000/s, 167 µs | 88,500/s, 219 µs | 136,500/s, 148 µs | 1,342 MB/s | 2,823 MB/s | 172,300/s | 205,900/s |

The large bodies' ranges overlap. Small requests cost 29 to 45% more CPU, and the three deleted parts, measured one at a time, explain about half of that.
The rest is not traced. The candidates are validation before each proposal, the usage counters, the budget's shares and the stage metrics.
[request-cost](request-cost.md) traces it, and brings a fast path back.

## The second fast path is deleted

The rule was to keep it only if it saves 10% of a mixed load's CPU. Commit 3fb68173 ran against itself without the fast path, alternating, on an otherwise idle 32-vCPU machine:
`poolbench serve get put mix steady-mix --connections 2048 --duration 4s --versions 200000`. The host withheld CPU time in the runs marked *.

| | With | Without | Medians |
|---|---|---|---|
| Mix at 50,000 a second, µs of server CPU | 403, 389*, 373, 395* | 382*, 419, 403, 419 | it saves 4.6% |
| Mix at peak, µs | 261, 248*, 242, 254* | 315*, 279, 277, 277 | it saves 9.7% |
| Mix at peak, thousands a second | 87, 87*, 91, 82* | 58*, 80, 82, 80 | 8% fewer without |
| PUT at peak | 80, 79*, 87, 67* | 61*, 77, 80, 75 | 4% fewer |
| GET at peak | 129, 120*, 141, 92* | 127*, 114, 126, 108 | 4% fewer |

It is a close decision. The quietest pair of runs gives 7% and 13% for the two mixes, and 9 to 10% for the peak rates. But an archive's load is the first row, and the load generator favours the fast path:
it saved an SDK 4 to 8%, and nothing for uploads with `Expect`. For that it cost 700 lines, and a second HTTP parser in front of authentication. Reverting the commit that adds this section brings it back.
