# Budgets for links and capped volumes, and few streams

## The problem

A link's gate admitted 96 KiB for each second of the probes' delay, for both directions together. It could not tell the move's delay from the machines' own, so it sat at its floor of 32 MiB/s,
and more disks did not help. With clients, a target also got 24 streams, which cut its disks' runs to 2.6 MB.

## The question for 32 servers

One machine has no links. So it cannot say whether the clients' p99 holds when each link carries 40, 65 or 90 MB/s of a move, nor whether a gate that backs off
only for its own delay finds a better rate than a fixed one.

Commit c1970ad7 has all variants, and alternates them every 20 s by the wall clock. In **the rival**, all nodes pause their transfers for the first 120 ms of each second. It steers by the probes' mean delay
outside that pause, less the mean inside it.

32 four-core machines, 12+4, `catalog-dir` in memory; one pool of 211 GB drained into the other under 2,500 requests a second. The first 4 s of each period are left out. **The hosts withheld 1 to 2.7 of
the worst machine's 4 cores in every period,** and the paused PUT p99 ranged from 25 to 131 ms. The 90% intervals of the ratios are about ±0.15 in run 2 and ±0.3 in the others. No run was audited.

| Variant | Run 1, two periods each: MB/s; worst p99 ratio to the pause | Run 2, three periods | Run 3, four to six periods, disks capped |
|---|---|---|---|
| The old gate | 131; 1.22 | | |
| 40 MB/s each way | 282; 0.92 | 246; 1.04 | |
| 55 | | | 353; 0.83 |
| 65 | 444; 1.41 | 406; 1.57 | |
| 90 | 458; 1.73 | 609; 1.54 | |
| The rival | 362; 1.48 | 382; 1.09 | 309; 0.80 |

The ratios leave out listings, of which runs 1 and 2 have too few. In run 3 the pauses were slower than the move, so it shows only that the hosts' noise exceeded the move's effect.

**Chosen: budgets.** The rival won run 2, lost run 1, and was slower in run 3, so these runs do not separate it from a budget of the same mean rate. It does follow the machines: its periods ranged from 230 to 540 MB/s.
But it needs clocks that agree within milliseconds, idles an eighth of the time, and gives no rate from which to size the streams or estimate a run. A calmer cluster might still show that it is better.

**A link of unknown speed gets 50 MB/s each way,** between the 40 that held and the 65 that did not. A fixed default would have slowed every repair on a fast virtual network, so the old rule may raise it.

Options for the clients' use of a link or volume: count it in the code, or read the kernel's counters. The counters also have S3 traffic, the filesystem's own requests and other processes, and cost the hot paths nothing.

## Capped volumes

- The test machines limit reads and writes separately: two `dd` got 152 and 139 MB/s at once. Other volumes limit their sum, so `drive-iops` has both forms. A synced write cost about five requests.
- In run 3 the gates that search for the limit stood at 200 to 450 requests a second, against a cap of 150. They grow whenever half of their rate is used for 100 ms, which the cap allows.
  The links kept the drives below the cap, so the run does not compare the two: the rival moved 264 MB/s with those gates and 309 with a budget.

## The question for 80 machines

Is the scored archive run valid when each node declares its true limits, and at which rates? With commit b5ce7fdf, `--link-speed 1Gbit --drive-iops read=150,write=150`, eight clients and no faults, **it is not**.
[Performance](../docs/performance.md) has the figures. The rates are no better than those of the old gate on calmer machines (457 and 580 MB/s), which the first table puts at a third of a budget's on these.

- The links' budgets set both rates. A target received up to 55 MB/s over the whole rebalance, of its 62.5. The decommission's first tenth moved nothing, and its sources then used 59 to 78% of their budgets on average, and 99% on one.
- 660 and 1,260 MB/s would need budgets of about 80 and 130 MB/s. The first table shows p99 failing at 65. These links run on the nodes' own four cores, of which the hosts withheld up to two.
- p99 stayed 1.2 times the reference after the rebalance had ended, as in earlier runs. Stolen CPU time rose from 21 to 28 cores in all, and stayed there.
- `status` named a single worker's link at 99%, with its pool at 29 to 45%. It now weighs the pool's mean too.

### The bursts of slow reads

687 reads waited over 50 ms for a drive in the rebalance, where the last run had one burst of 8,400. No drive was taken for a hard disk. One burst remained: for 4 s the nodes of one source pool made
50 to 100 more requests for fewer bytes, and reads stalled for up to 500 ms.

A read through the page cache counted as a hit, and passed the gate, if it took under 200 µs. These volumes are that fast until their limit, and so were 36 of 200 cold reads on our own machine. With `drive-iops`, the
kernel's count of the thread's reads now decides. A test shows the flaw and the fix. That it caused this burst is an inference, and the fix has not run on capped machines. Without `drive-iops` the flaw remains,
because a fast SSD would otherwise have to climb from 67 reads a second in every run.

## Streams

A target gets as many streams as fill its disks or its links, at what one worker may send: 4 on hard disks with fast links, 7 from a draining source, and up to 24 on slow links. Every drive keeps a queue of 64 MiB, where
12 drives had 21 MiB each. Workers are drawn at random among equals, because the sets of one pool would all choose the same nodes.

Emulated disks, 100,000 versions, 12+4, `catalog-dir` on a tmpfs, an idle machine; **one run each**. Pairs are rebalance / decommission, for the whole move.

| Build | Clients | MB/s | Target's MB for each seek | Cold GET p99 | Small PUT p99 | Go's run queue, p99 |
|---|---|---|---|---|---|---|
| 4 streams | none | 781 / 1,160 | 7.2 / 5.0 | | | |
| 7 streams | none | 760 / 1,265 | 6.0 / 5.6 | | | |
| 859533ba; 5 to 9% stolen | 300 a second | 391 / 436 | 3.0 / 2.2 | 44 / 40 | 36 / 31 | 0.8 / 0.8 |
| 10 Gbit/s, 4 streams in both moves | the same | 661 / 983 | 5.0 / 4.2 | 37 / 61 | 35 / 54 | 2.5 / 4.0 |
| 4608556d, 10 Gbit/s; 10% stolen | the same | 552 / 735 | 5.5 / 3.3 | 47 / 109 | 47 / 101 | 3.6 / 7.0 |
| The same, four Go processors | the same | 617 / 852 | 5.5 / 3.0 | 32 / 51 | 19 / 43 | 0.9 / 2.4 |
| The same, two processors, 3 Gbit/s and so 10 streams | the same | 486 / 741 | 3.4 / 2.9 | 33 / 42 | 24 / 34 | 0.8 / 1.3 |

All but the third row also read their source by position, so the gain from that row to the others is not the budgets' alone. The gain of the budgets by themselves is that of the first table.
The larger queues and the random workers have no measurement of their own. Seven streams were chosen from the two idle runs; under load, the one run with four had the faster decommission. That needs more runs.

The control log stays on the drives. Without clients the target's disks are 95% busy at 88% of the roofline, which leaves it little to gain, and on the SSD it would be lost with the catalogs.

## The slow PUTs of a decommission

A PUT waits for up to 16 nodes, and none of its waits was for a hard disk's scheduler. Two causes showed:

- **The one SSD that 48 nodes share.** With the catalogs in memory, the old build's PUT p99 in a decommission was 31 ms; f5cd6ea had 110 on the SSD. Our one run on the SSD had 860 ms, but its host withheld 38% of the CPU time.
  A separate process's sync then took 62 ms at p99, from 16. So that run confirms little.
- **A worker that fills its processors.** A local node has two, and a stream at 400 MB/s uses both. Go's run queue then grows from under 1 ms to between 4 and 7 at p99, and even a sync on a tmpfs takes 6 ms. Four processors, or a budget of
  half of the two, each brought the queue back to 1.3 to 2.4 ms.

The cap of 1.5 Gbit/s for each core first applied only to a speed that an interface reports. It now applies to loopback too, which gives the last row.
What remains is the machine's own run queue: the 48 nodes and the emulator used 55 to 60% of its cores.

## The dry run

Its model now takes the slowest of the sources' drives, the targets' drives, the links and the catalogs, from what the nodes report. The shares for hard disks are fitted to the first, second and fourth rows above,
and that for links to the 32 servers. The constants for volumes are estimates: no run was limited by one.

| Later runs: predicted, true seconds | Rebalance | Decommission |
|---|---|---|
| 80 machines | 104, 108 | 79, 100 |
| Fifth row | 40, 46 | 33, 38 |
| Sixth | 39, 41 | 29, 32 |
| Seventh | 39, 52 | 38, 38 |
| 4 GB of random bodies, all read back in a clean audit | 9, 19 | 16, 16 |

It knows nothing of the size of extents, so it is too short for a small cluster, and for drives that are slower than 150 MiB/s.
