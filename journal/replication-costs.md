# What replication costs, for a busy site and for a long history

[Round trips](replication-round-trips.md) left two problems. One machine carried both sites at only 15,000 to 18,000 writes a second,
and [three keys of 75,000 versions](independent-check.md) were still replicating after ten minutes of faults. They had different causes.

## A long history

I expected the applier's seeks here too. The cause was a limit: **during a move at the replica, a message with over 255 versions could never be applied.**
Each version took one round of source reads, an operation gets 256 rounds, and the message had just been raised to 1,024 versions. Its test ran for eight minutes without an end.
Reading the sender found four more costs that grew with the history. Each has a test in `long_history_test.go` that failed first.

| Cause | Before | Change |
|---|---|---|
| One round of source reads for each version or deleted ID | no end | A dry run asks for all of a message's ranges in one round, and an entry applies at most 256 versions. |
| A message covered the history between an old and a new change, and each record sent its body again after a descent had sent it | 9.6 MB for 9,216 bodies of 200 bytes | A page ends with the oldest change that it reaches. The sender remembers the range that the replica has acknowledged. Now under 4.6 MB. |
| The descent to the replica's newest version took a round trip for each page, and a resync began at the bottom after each failure | 9,216 versions never arrived if every eighth request failed | Messages without versions probe up to 256 anchors at once. A resync replaces itself by one of the remaining versions. |
| Updates went one in each round trip | 100 requests for 100 | They go together, with the position of their earliest read. |
| An update that overtook its creation resynchronized the whole key | 299 KB for one version above 3,072 | The resync starts at that version. |

| Rejected | Why |
|---|---|
| The replica names its newest version in the refusal | It changes the protocol, and fails if the primary has deleted that version. |
| Scan the outbox from the oldest record | A new change starts a descent anyway, and so does a resync. |
| Read a key's aliases from the source as one page | That is the whole history again. |
| Skip the lookup of a version whose anchor is the latest | During a reordering the replica can hold it further down, and would store it twice. |

On real processes (2+1, 80 ms, a load average near 150), three keys with backlogs of 75,000 versions arrived in 74 s. The replica was in a paused decommission,
and a node of each site was killed every 10 s. That was one run of a script that is not in the repository. `independent stress --history-length 75000` ended with equal sites too.

## The replica's applier

A profile of the replica had 56% of its CPU in the applier, and 43% in a message's lookups, mostly cache misses in the memtable. Each of six voters repeated them.

| Option | Verdict |
|---|---|
| **The leader's dry run does the lookups, and the entry carries the results** | Taken. The prefetch of point reads existed. It now also covers "the first record with this prefix", and changes no result. |
| Keep the newest version's ID in the fence | It saves two lookups of four, on every voter, and changes a stored record. |
| Do not raise the fence for a message that only appends | Wrong: a late message could restore a deleted version, and move its successors up. |
| Overwrite the fence in place | Not built. It saves one write in four, and races with the sweep. |

`BenchmarkReplication -put-duration 7s -existing-versions 50000` on 32 quiet cores, in three alternating runs of the changes up to 1877ccfd and up to 9197592d.
Of those between, only the prefetch acts while no anchor is missing.

| 20,000 PUTs a second offered | Before | After |
|---|---|---|
| Taken | 16,629; 18,726; 18,293 | 19,998; 19,999; 19,991 |
| Their p99, against 17 ms with no replica | 467 to 1,212 ms | 59 to 83 ms |
| CPU of each at the replica | 712; 616; 607 µs | 410; 400; 405 |
| The same at the primary | 636; 573; 591 | 585; 577; 580 |
| Longest lag | 0.34 to 0.94 s | 0.27 to 0.28 s |

That run has 250 connections, so a mean latency above 12 ms already lowers its rate. The earlier figure of 15,000 to 18,000 had the same limit.

## The catch-up

The benchmark now keeps writing during the catch-up. Each new version then lacks its anchor, and nine requests found and sent a backlog of 100, mostly with records that the replica had.
The outbox knows which versions are missing, so that now takes two.

Each row adds one change. The rates are one run each, on 12 cores beside other work, with 7,000 PUTs a second and an outage of 12 s. A second round was ruined by other load after 13,666 for the first row.
**So the last three changes have no gain of their own that exceeds the noise.** The shares that led to them are from one profile during a catch-up.

| Change | Versions a second | That code's share of the primary's CPU before |
|---|---|---|
| The prefetch | 9,620 | |
| The outbox gives the length of the missing history | 15,908 | |
| One request to each drive for a page's small bodies | 17,085 | 4.2%, and 2.6% in its reads of extents |
| One iterator for the records that an entry finishes | 17,437 | 19.8% |
| A worker grows its stack once | 16,407 | 1.3%; 2.1% without a backlog |

## What stands in the way

[Performance](../docs/performance.md#events-and-a-second-site) has the present figures.

| Miss | Measurement | Obstacle |
|---|---|---|
| Catching up at twice the writes' rate | With 20,700 keys and 250 connections, 45,900 to 51,600 a second, but the PUTs fell to 6,300 to 7,800. With four times the keys and 1,000 connections, the PUTs kept their rate, and the sites exchanged 23,100 and 24,200. A run with an outage of a minute passed its limit of 250 s, and its output was lost. | Both sites' servers take 21 cores at 20,000 writes a second, and 24 to 25 in the catch-up, beside the clients and the proxy. With two versions for each key, few share a message. A set's 3,072 changes in flight may limit it too, at 250 ms for a batch; I did not separate the two. |
| A third more CPU at the primary | 32 and 39% more with 1,000 connections; 34 and 36% against PUTs beside an equally busy second site. 42 to 49% with 250 connections, before the last three changes. | During an outage, when nothing is sent, the record alone costs 9 to 27%. It is an insert into six memtables, and its removal is another. Keeping recent records out of Pebble would change the walk, the snapshots and the archive. |
| Existing keys | About 3,000 a second, with bodies of 64 KiB, on 12 busy cores and on 32 quiet ones | Presumably the scan, which queues 64 keys in each commit. Not tried. |

I had guessed that most of the primary's increase came from sharing cores with the replica. The phase with PUTs at the other site shows that it does not: they add at most 3%.

## The budget

With `link-speed` at 250 Mbit/s on a 2+1 set, existing bodies of 4 MiB were copied at 29.6 MB/s beside 100 HEADs a second, and at 119 MB/s without clients.
The gate admitted 15.6 MB/s, and one of the two data shards was presumably local. Bodies of up to 64 KiB of new changes pass no gate: only the changes in flight bound them. [A backlog does](bugs/bug-catch-up-slows-clients.md).

## A retention that only the old primary had

After a forced promotion, a compliance retention that the old primary had acknowledged stayed there, as it must. The status was `synchronized`, the sites differed, and no command helped.
The scan now gives that retention to the new primary. It replaces a longer governance retention there, which is the one order in which S3 accepts both requests.
Taking the later date in compliance mode would have made a lock irrevocable that nobody had asked for.
