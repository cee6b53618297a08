# The CPU that a request gained since 0.1.0

## Problem

A peak GET cost 156 µs of server CPU and a PUT 210. In 0.1.0 (d0991ed) they cost 126 and 161. The target was to come within 5% of it.

All figures are from `poolbench serve --connections 2048 --duration 3s --versions 300000`: 18 processes and the generator on a 32-vCPU
machine that ran nothing else. Its host was sometimes contended, so compare only within one table.

## The deleted parts

Commit 85da735 has all three, with a switch for each and for the governor. Server CPU in µs, three alternating runs:

| | GET | PUT | Mix at 50,000 a second |
|---|---|---|---|
| 0.1.0 | 164, 132, 122 | 221, 166, 158 | 282, 282, 284 |
| `net/http` alone | 174, 165, 157 | 230, 212, 204 | 357, 358, 350 |
| Raw socket calls | 181, 167, 154 | 232, 215, 200 | 353, 352, 346 |
| **Fast path** | 162, 150, 141 | 207, 202, 188 | 347, 344, 333 |
| Both | 155, 147, 141 | 198, 199, 188 | 354, 338, 332 |
| Both, and 7 processors without the governor | 169, 154, 148 | 222, 207, 196 | 381, 355, 345 |

- **The fast path is back.** By itself it saves 7 to 10% of a GET, 5 to 10% of a PUT and 3 to 5% of the mix. It was not measured again with an SDK.
- **Raw calls stay out.** They save nothing that these runs can resolve.
- **The paced poller stays out.** In another, noisy series, the best runs were 140, 182 and 304 µs with all three, and 154, 195 and 335 with the fast path
  alone. That is 7 to 9% at most, for 500 lines that replace the runtime's poller, and a pause of up to 4 ms before a request is read.

## The design of the second fast path

The first one owned the listener, and gave a connection to `net/http` for good at the first unusual request. It also hid disconnects.

The second runs inside the `Read` with which `net/http` waits for a request, in that call's buffer (`httpserver/fast_path.go`). It needs no second
listener and no replay of bytes, and every request passes the same limits. It knows the length of a plain request that it passes on, so it resumes after
a POST, a large upload or `Expect`. A request that lasts 250 ms polls its socket for a disconnect. Tests compare its responses with those of
`net/http`, with and without TLS, and a fuzz test compares the two parsers.

A review behind nginx found one difference that mattered. A refusal was sent before its request's body had arrived, and nginx then dropped 101 of
6,657 later requests. The body is now discarded first. One harmless difference remains: a short response without a `Content-Length` is
chunked, where `net/http` computes the length. S3 responses set one.

## The rest

`perf record -g` of both builds, with all three parts restored. µs for each PUT, by the innermost package of this project, in the quietest of three runs.
The samples include the start of the nodes.

| | 0.1.0 | Now | Cause |
|---|---|---|---|
| `catalog`, `record`, `codec` | 38.0 | 46.1 | No function gained over 1 µs. Validation costs 0.8, and the stage metrics 0.4. |
| `drive`, `reserve`, `extent` | 12.4 | 22.6 | A fifth more bytes are written (7.7 KB against 6.4). Opening files takes 5 µs, partly for the reserve at start-up. |
| The fast path | 9.2 | 14.9 | A context and a timer for each request, which notice disconnects, and allocations that are now pooled |
| `s3api`, `auth` | 16.9 | 20.9 | Page faults of new memory. The budget's shares cost 0.4. |
| `queuewait` | | 0.5 | |

So all four suspects were wrong: together they cost about 2 µs. Pooling the fast path's request, and reusing the reader of log commands, were not measured alone.

Two faults were found on the way:

- **The generator ran on 32 processors instead of 8.** It now starts the nodes itself, and the governor took each goroutine that waited for a node's exit
  for an active one. With that fixed, it uses 38 µs for a GET instead of 48 to 54. The two tables above were measured before this fix.
- **Leaders asked for [relays](relays.md) on one machine.** At saturation every probe waited for a CPU, so the loopback passed for a slow network. A GET took up to
  1.87 messages instead of 1.07. The decision now also uses the kernel's shortest round trip. That restored the count, but no gain in CPU could be resolved.

## The governor stays

With 7 processors it saves 4 to 11% of the CPU, and may cost 6% of the peak GET rate. A storage server has more cores: with 32 processors and no governor, a GET
cost 201 and 234 µs, against 162 and 155 as shipped, and a PUT 268 and 293 against 197 and 194 (two quiet runs, relays on in both).

It does not explain the latency of moves. In a move under 50,000 requests a second, the p99 of the wait for a processor rose from 0.3 to 1.0 ms,
and that of a log sync from 2.2 to 26 ms. A move without the governor was not measured.

## Result: the target is missed

Three alternating runs, with some contention on the host:

| | GETs a second | µs | PUTs a second | µs | Markers, µs |
|---|---|---|---|---|---|
| 0.1.0 | 119,700, 131,000, 133,700 | 165, 133, 134 | 78,000, 82,700, 87,800 | 206, 173, 169 | 124, 119, 118 |
| bf02ff5 | 112,400, 119,500, 127,700 | 179, 173, 166 | 84,500, 86,400, 95,100 | 214, 212, 201 | 155, 144, 138 |

The gap is wider than in the first table, and that is not traced. One guess is that the generator on 8 processors wakes the servers more often, which only
the poller would absorb. With that generator, and relays on, a GET cost 181 and 185 µs with `net/http` alone, 162 and 155 with the fast path, and 142 and 152
with all three parts. So the poller deserves another measurement.

[request-cost-2](request-cost-2.md) continues this entry.
