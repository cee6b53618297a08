# One admission mechanism

## The problem

Nine mechanisms paced background work, and the main one steered a single rate by the clients' p99. It could not tell which resource was short, so it sat at its floor or took
the run's own latency as its reference. What it admitted arrived in bursts: a read buffer of 64 MiB, on a connection that clients shared. A capped disk had no scheduler.

## Options

| Option | Verdict |
|---|---|
| A target delay for each resource, as in LEDBAT or CockroachDB | Rejected on paper. A round trip queues for 2 ms on our virtual machines with no move, and for far less on a LAN. Any one target leaves the first at the floor or the second unprotected. |
| A window of unacknowledged bytes for each node | Rejected on paper. It limits a sender, but twelve sources still fill one receiver, and credit that a busy sender holds idles the receiver. |
| Credit frames from the receiver | Not needed. With small socket buffers, TCP's window is that credit, so the receiver only has to pace its reads. Nodes of the last release take part unchanged. |
| **rate = constant / delay**, as in Vegas or Copa | Chosen. It needs no reference, and a noisy resource gets a lower rate instead of none. |

## Measurements

32 four-core machines, 12+4, one capped disk each; one pool drains into the other under 2,500 requests a second of `archive`. The move ran and was paused for 20 s in turn,
and the ratio is that of the two states' p99. One run each; the 90% intervals are about ±0.1 to ±0.2. Rows after the first also have the bodies off the leaders.

| Build | Pieces in a link's queue | MB/s | PUT | Marker | Range GET |
|---|---|---|---|---|---|
| The latency loop (8eed776) | | 343 | 4.06 | 1.73 | 2.65 |
| Link and drive gates (8d84bbd) | 1 | 159 | 1.12 | 1.06 | 2.00 |
| | 4 | 258 | 1.33 | 1.04 | 4.00 |
| Classification by majority (35659f8) | 1 | 143 | 1.25 | 1.22 | 1.25 |
| | 2, from the handoff on | 132 | 1.17 | 1.13 | 1.28 |
| Runs collected in memory (f6fa1d6) | 2, from the handoff on | 160 | 1.19 | 1.26 | 1.16 |
| | **4** | 504 | 1.12 | 1.01 | 1.20 |

The first three rows had their drives on a loop device, which doubles the operations. So the fourth row's gain belongs partly to that change of the set-up.

## What failed

- **Short transfers on hard disks, with a classifier that took a mean.** A capped volume stalls one request in fifteen for 100 ms, which raised the mean above a hard disk's. The
  scheduler then quartered its transfers, which kept the volume at its cap and so confirmed the verdict. It now counts the share of slow requests.
- **Growing by 2% in every step.** In a model of the cap, 5% of the clients' reads then waited, because the rate found the cap every second. Growth now restarts from zero after a stall.
- **Growing whenever anything waited.** Bursts that were too short to reach the cap took a drive's rate to 400 requests a second, against a cap of 150. A step must now use half of the rate.
- **A floor of 16 MiB/s and two pieces.** One source whose host withheld a core was limited 97% of the time, and a stripe needs every member. Halving the constant did not lower the clients' latency, so
  most of the remaining ratio does not come from the bytes.
- **Pacing shortened the runs of the drives' write queues,** which had relied on a backlog. They now wait up to a second for three quarters of the queue.
- **Paying after a read through the page cache.** Only its duration shows whether it used the device. On 80 machines a hundred such reads began at once, and stalled each source for 8 s:
  the rebalance's range GETs had a p99 of 270 ms against 40. Each class now makes one at a time.
- **A rate without a window.** A volume's burst allowance hid its cap from short compactions, so the sources' rates stood near 270 when a rebalance began. A stall shows only when it ends, and
  requests queued in the device meanwhile: range GETs had a p99 of 870 ms for 8 s. Each class now has one request of any kind in the device.
- **Leaving compaction on the leader.** Once its pauses were gone, it took a leader's link from 12 to 50 or 110 MB/s, with or without a move. A member copies now.

## Deleted

The latency controller, the rate of streams, the repair limiter, the limiter of a stream's records, the pauses of compaction and of staged stripes, the steps of 256 records in copies, and a
call to the leader for each step. The coordinator remains, to divide a fixed rate and each target's batches among the sources.

Still separate: the hard disks' scheduler, which knows its clients exactly; `wait.Yielder`, which acts on the kernel's run queue; and
`scanBudget`, which decides whether a scan is worth its cost.

## Not built

Reading around a slow source by parity. Dense reads need any 12 of 16 shards, so it would lift the limit of the slowest member at no cost in bytes.
