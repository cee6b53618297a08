# The CPU time of a large PUT

The target is half of MinIO's CPU per byte for a 64 MiB PUT. In the same runs MinIO takes 6.4 to 7.1 ms per MB, so the target is
about 3.4 ms. **It is missed.** poolstore went from 7.9 ms (7.8 to 9.4) to 6.9 ms (6.5 to 7.5), the same as MinIO.

## Profile and roofline

`perf record -g` of `poolbench serve put-large`, 18 processes, 4+2, after changes 1 and 2 below. The shares are from a shared machine; the
milliseconds apply them to the 6.9 ms of the idle one.

| Work | Share | ms per MB | Why it stays |
|---|---|---|---|
| MD5 | 21.5% | 1.5 | It is the ETag, and sequential: 700 MB/s on this core. |
| AES-GCM | 11.6% | 0.8 | 1.5 bytes are sealed at 3.7 GB/s and opened at 4.1 GB/s. MinIO ran without TLS. |
| TCP | 16.0% | 1.1 | 2.5 bytes are received and 1.5 sent. |
| Direct writes | 5.3% | 0.4 | 1.5 bytes. |
| Reed-Solomon and CRCs | 3.1% | 0.2 | |
| **Roofline** | **57.5%** | **4.0** | |
| Copies in user space | 7.6% | 0.5 | Three of the six are the first touch of a cold buffer; the others are around `crypto/tls`. |
| Wake-ups, scheduler, interrupts, page faults, the rest | 35% | 2.4 | Each process uses half a core, so nearly every step wakes an idle virtual CPU. |

The roofline is above the target. Reaching 3.4 ms would take all of: no encryption between nodes, no copies, and almost no wake-ups. Multi-buffer
MD5 needs many uploads on one node, and this benchmark has about one; I did not try it.

## Changes

Each figure is a median of three runs unless stated. Runs on the shared machine vary by 0.7 ms.

| | Change | ms per MB | Kept |
|---|---|---|---|
| 1 | A waiting caller's payload is not copied into the transport's queue (96d870b). | 7.64 to 7.30, idle machine | yes |
| 2 | A large direct transfer gives up its processor at once (`runtime.entersyscallblock`). The monitor thread fell from 12.7% to 5.1% of the profile. | 7.85 to 7.06, idle machine; 9.75 to 8.67 (six runs), shared | yes |
| 3 | Uploads send 2 MiB per drive at a time while buffers are spare. | 8.67 to 8.00, shared, before it was limited to what follows the first 8 MiB | yes |
| | The same with 4 MiB | 7.74, shared | no: 48 MB per upload, and longer waits for other writes |
| | Change 2 for syncs and short writes too (c0ba496) | 1 KiB PUT: 280 to 286 µs, within the noise | no |
| | Writes as raw system calls (798b5f0), as an upper bound for change 2 | 7.30 to 6.63, idle | no: a stuck disk would stop the process at its next garbage collection |
| | Huge pages for large buffers (798b5f0) | 7.30 to 7.32, idle | no |
| | `SO_RCVLOWAT` while a large frame arrives (798b5f0) | 7.30 to 7.31, idle | no |

I had expected the copies to matter most. The scheduler mattered more. A record layer of our own in place of `crypto/tls` would save
about 2% more, which does not justify owning one.

## The runtime link, measured again

With cells of up to 2 MB, change 2 gains nothing. In three alternating runs on the idle machine, a PUT took 6.45 to 6.80 ms of CPU per MB
with it and 6.48 to 6.79 without, and a cold GET 4.59 to 5.02 against 4.37 to 4.55. The link into the Go runtime was deleted.
