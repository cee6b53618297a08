# The CPU time of the catalog's tables

## Problem

Profiles of 32 machines, in which one pool of 16 drained into another at about 137,000 small versions a second under 12,000 requests, each 8 s long:

| Of the processes' CPU time | Targets: 158 s | Sources: 66 s |
|---|---|---|
| Compactions | 31% | 20% |
| Flushes | 9% | 0.4% |
| The applier | 17% | 4% |
| Of those: `write` calls of 4 KiB and `pread` calls of one block | 10% | 4% |
| Of those: reading, decoding and encoding the walk's report for each entry | 1.1% | 0.9% |

A target's sets held 2.2 million records each. Clients write all over the key space, so each compaction of level 0 rewrote the whole base level, to add six flushes to it.

## Changes

`BenchmarkTargetVoter` imports 4.5 million records into one store on ext4, with one client write for 16, and waits for each compaction. Each row adds one change to the row above. The memtable was fixed at 32 MiB.
All builds ran at the same time, three times. The machine was overloaded in the first round, and cores differ by up to a tenth in all of them.

| | CPU ns for each record | Table bytes written for each | Lookup, µs | Page of 64 partitions, ms |
|---|---|---|---|---|
| Before | 3,982, 2,805, 2,721 | 308 | 61, 23, 21 | 7.0, 2.9, 2.9 |
| Tables are written in calls of 128 KiB | 4,007, 2,673, 2,525 | 308 | | |
| Compactions read 64 KiB at a time | 3,826, 2,509, 2,469 | 308 | | |
| The applier keeps the report and the extent totals | 3,606, 2,678, 2,467 | 308 | | |
| No Bloom filter in the last level, where Pebble reads none | 3,622, 2,491, 2,415 | 307 | 47, 20, 20 | 6.5, 2.7, 2.8 |
| **Ten sublevels instead of six** | 3,099, 2,016, 1,905 | 236 | 64, 24, 21 | 9.0, 3.6, 3.5 |
| An index of one block in level 0 | 3,361, 2,049, 1,887 | 236 | 65, 25, 21 | 8.3, 3.5, 3.3 |

A voter's cost fell by 27 to 31% in the two calmer rounds. The sublevels gain 20%, and the two buffers 5% and 4%. The applier's change is below the noise of the total: an import takes 5% less, relative to a client's write in the same process.
The filter's gain was not resolved; it had 2.8% of the compactions' time on the 32 machines.

**Reads pay for the sublevels:** a lookup takes up to a tenth longer, and a page's scan a fifth.

## On real processes

bf067b24 against f8a4e99f, which has all rows above, alternating on an idle 32-vCPU machine. One 4+2 set of 3.5 million versions drains into another, under 6,000 requests a second with 30 listings. All six audits were clean.

```sh
poolbench move --pools 1 --no-rebalance --versions 3500000 --connections 2048 --rate 6000 --throttle 130MiB/s --baseline 5s --sample 0.001 \
  --mix put=56,marker=10,delete-version=14,get=19.5,list=0.5
```

| | Before | After |
|---|---|---|
| CPU µs for each version, less the traffic's with no move | 84, 67, 68 | 51, 51, 54 |
| The same with the traffic | 178, 138, 142 | 127, 126, 133 |
| Bytes written for each | 4,578, 4,461, 4,428 | 3,885, 3,901, 3,989 |
| Thousand versions a second | 64, 77, 75 | 80, 79, 77 |
| PUT p99 in the move, ms | 16.1, 15.5, 15.7 | 14.0, 14.3, 16.4 |
| **Listing p50 with no move, ms** | 7.4, 7.7, 9.1 | 11.4, 10.6, 10.4 |
| Cores with no move | 6.0, 5.5, 5.6 | 6.1, 6.0, 6.1 |

The higher cost with no move accounts for about 6 µs of the first row's gain. No run was valid: the worst p99 ratios were 1.9 to 2.2 with both builds.

## More sublevels only during imports

Listings at rest lost a third, so the threshold is six again. Instead, the scheduler defers a due compaction by 4.5 memtables while the store imports. Pebble does not say which level a compaction is for.
So one that follows another is never deferred, which also lets the lower levels catch up. The deferral ends 6 to 30 s after the last import, and on low space. A filesystem below 4 GiB has none.

| `BenchmarkTargetVoter`, at the same time | CPU ns for each record | Table bytes written for each |
|---|---|---|
| Before all changes | 2,795, 2,796, 3,368 | 308 |
| Ten sublevels always | 1,998, 2,032, 2,547 | 236 |
| **Deferral during imports** | 1,963, 2,050, 2,476 | 236 |

The real processes were not measured again with it. A short move now leaves one compaction to the half minute after its end, and a listing is a little slower in a move than at rest.

## Tried, and not kept

The first four rows are from an earlier form of the benchmark, with 3 million records and no client writes, three runs each. The others are one run each.

| Change | Result |
|---|---|
| Blocks of 16 KiB | 1,534 to 1,570 ns against 1,562 to 1,573. A uniform lookup takes 22 µs instead of 13 to 17, and a page 2.0 ms instead of 1.6. A collection takes 7 to 15 ms instead of 18 to 27, but collections had under 1% of the 32 machines' CPU time. |
| Blocks of 8 KiB | A lookup takes 17 to 18 µs, and a page 1.8 ms. Its CPU time is not comparable: the run ended one compaction earlier. |
| Columnar blocks, which MinLZ requires | 2,125 to 2,183 ns. |
| No compression in level 0 | 5% less CPU time, and 40% more bytes written. |
| A base level of 64 or 16 MiB | 3,403 and 3,435 ns against 3,046. We had expected the imports to sink through the levels without a rewrite. |
| 14 sublevels | 2,234 ns against 2,353 with ten, for a lookup that takes 14% longer and a page 22%. |
| A memo of the last slot's counters | No measurable gain. |
