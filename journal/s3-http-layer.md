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

I had expected 15 to 20%. Option 3 stays. It costs 600 lines, and a client's disconnection no longer cancels a fast-path request: the request runs to its
own timeout. Copies and management requests, which can run for long, therefore go to net/http. boto3 and the aws CLI send `Expect` with uploads,
so their upload connections gain nothing.

What remains in a GET is flat: socket calls 14%, signature 5%, parsing 3%, the response head 1.5%.

## Memory under overload

The first design reserved 16 MiB for each streamed body, so 64 slow downloads would have taken a node's whole 1 GiB budget. Packages objects and extent
bound their large buffers themselves and fall back to small ones, so a stream now reserves 1 MiB. With 1,024 stalled large uploads and 7,168 stalled small ones,
the node had allocated 2.8 GiB and answered further requests with SlowDown (`TestOverloadGivesSlowDownInBoundedMemory`).
