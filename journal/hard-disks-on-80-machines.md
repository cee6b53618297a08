# The archive on 80 machines with capped disks

One run of 9a92114: five pools of 16 four-core machines, 12+4, one disk each capped at 150 operations and 150 MiB a second, `catalog-dir` in memory.
Eight machines stored 200,000 versions of `archive` (142 GB, at 1,284 MB/s) and then sent 10,000 requests a second
(`--mix put=68,marker=6,delete-version=6,get-range=19.9,list=0.1`). A node of the new pool was killed for 5 s in the rebalance, and one of the old pool partitioned for 8 s in the decommission.

The audit of 2.3 million versions was clean. No request was refused, where 0.1.0 refused 26% of 10,000 PUTs a second. Five failed, all through the killed node.

| p99 in ms | MB/s | PUT | Marker | Range GET | Listing |
|---|---|---|---|---|---|
| No move | | 156 | 42 | 70 | 72 |
| Rebalance | 357 | 606 | 84 | 193 | 190 |
| The 40 s after it | | 176 | 59 | 114 | 125 |
| Decommission | 199 | 393 | 81 | 199 | 197 |
| The 15 s after it | | 348 | 77 | 295 | 172 |

- The sources' leaders were throttled for 172 s of the 194 that both moves took. The disks were under 25% busy, and ordinary nodes at 10 to 20% of their CPUs.
  The five set leaders were at 45 to 55%, two thirds of it in the kernel. [hard-disk-moves](hard-disk-moves.md) has the change to the throttle, and [staging](staging.md)
  that to the leaders' writes of stripes. Neither has run on these machines.
- The cap is a token bucket, so single operations are fast. The scheduler took these disks for hard disks during only 1 to 12 s of about 400.
- The dry run predicted 43 s for a rebalance that took 72. The time remaining was 79 s at 10%, against 56.
- Latency did not return to its first level after either move. The cause is not traced.
- The audit's reads of 2 million small versions took four minutes, at the disks' cap.
