# Listing across sets

[source-reads](source-reads.md) has since replaced the sequential rounds below.

## Problem

Keys hash to sets, so every page of a listing is a merge over all sets (125 at 1,000 nodes), and
during a move over their sources too. The page must contain every acknowledged write, whatever the
gateway's map says. The targets are 200,000 entries/s for one client, and that a delimiter listing
does not read what it rolls up.

## Decisions

**The replies prove the page, the map only routes.** Each set returns its slot table from the same
Pebble view as its rows. The gateway checks that the owners cover each slot once and that each listed
source was read, at that seal epoch, before its owner. Otherwise it starts again.

**No cache of sources.** A gateway could remember the sources and save a round during a move. I
rejected that on paper: a remembered source that has since been retired and switched off would stall
listings until its timeout. Instead an owner that has sources answers the first round with its slot
table only, which costs no scan. At rest a page takes one round; during a move, one cheap round and two real ones.

**A set sizes its own page.** Its part of n entries is binomial with p = its share of the slots, so
it returns np + 4 standard deviations + 2 rows: 395 of 1,001 with 3 sets, 21 with 125. If a round does not
fill the page (long histories, markers, common prefixes), only the sets that are low on rows are asked
again, for 8 times more. The others keep their buffered rows.

**ListObjects sends one row per key and set**, the newest record, and seeks past the rest of the history.
The newest of those rows decides the key, unless it is a tombstone with older records behind it. Only then does
the gateway issue a point read, which already has the machinery for long runs of deleted versions.

**A common prefix costs one row and one seek per partition.** A set stops at the first record that
could prove the prefix. If the slot has no sources, or the record is from the current ownership epoch, that is
proof. Otherwise the gateway reads that key, and if it is deleted lists the prefix with a limit of 1.
Sending all unproven rows, the simpler design, makes a delimiter listing linear during a decommission.

**Rows carry a summary, not the record.** A record can have 2 KB of metadata and 10,000 parts.

## Measurements

3 pools of 6 processes, 4+2, 500,000 versions of 1 KiB on tmpfs, one client that does not parse the XML,
2 seconds a case. The 32-vCPU machine had a load average of about 85 from other work, so the medians are
mostly scheduling delay. `poolbench serve list` measures the first row.

| Request | At rest: fastest / median page | During a decommission |
|---|---|---|
| ListObjectVersions, 1,000 entries | 2.4 / 7.4 ms (127,000 entries/s) | 6.9 / 15.4 ms (62,000/s) |
| ListObjectsV2, 1,000 entries | 2.6 / 4.4 ms (218,000/s) | 6.2 / 11.1 ms (86,000/s) |
| One common prefix that rolls up all 500,000 | 1.4 / 2.5 ms | 4.2 / 7.7 ms |
| 256 common prefixes that roll up all 500,000 | 20 / 30 ms | 53 / 85 ms |

In a profile at rest, the sets' scans take 3.2 s of CPU for each 0.7 s at the gateway, XML included. A third of
a scan is the first seek in each of the set's 22 partitions. A common prefix costs that many seeks again, about
80 µs. That is the price of the partitioned keys that the walk needs, and it falls as sets are added, since each
then has fewer partitions. During a move the rounds are sequential by necessity, which doubles a page's latency.

## Fewer rounds during a move (`b1f8b4f`)

On 1,000 nodes a page had a p99 of 1 s during a move, against 164 ms. Three rounds do not explain a factor of six. Reading
the code against the workload gave the rest. With heavy-tailed histories, nearly every page has a key with more versions than
its set's row limit (21 with 125 sets), so nearly every page needed refills. At rest a refill asks one set. During a move it asked
every source and every owner with a source again, for 8 and then 64 times the rows.

- A refill now reads only the low sets, and the owners of a low source.
- Past the square root of a set's share, a key's rows no longer count towards the limit, up to 8 times the limit.
- A source answers without a read barrier. Its page names its seal epochs, and sealed records are only ever removed.
- The decision against remembering sources is reversed. They are remembered for one run only, and a remembered source that does not
  answer within a second is skipped, so a retired pool cannot stall a listing.

With a simulated 20 ms round trip and one long history, a page now takes 3 round trips, and 5 for a gateway's first page in a run. By the code, it
took 10. The changes were not measured one by one, and not on 1,000 nodes.

## Why listings slowed down during a run

In an `archive` run on 80 machines, a listing's p50 was 26 ms in the reference, and 33 and 34 ms in the two quiet minutes. Its p99 rose by 31%.
We suspected refills, long histories and levels. Only 11 of 6,500 listings needed a refill. `BenchmarkListVersions`, with four sets, cached blocks and one core of a busy machine, rules out the rest:

| Entries | One set's scan, 1 and 6 overlapping tables | The gateway's merge |
|---|---|---|
| 100 | 0.19 and 0.34 ms | 0.1 ms |
| 1,000 | 0.41 and 0.84 ms | 0.5 to 0.6 ms |

A linear fit of the clients' latencies to their pages' sizes shows two causes.

| | Reference | First quiet minute | Second |
|---|---|---|---|
| Mean entries in a page | 347 | 586 | 679 |
| Each entry | 12.6 µs | 12.6 µs | 11.3 µs |
| An empty page | 22.5 ms | 27.1 ms | 28.3 ms |
| p50 / p99 that the reference predicts for these sizes | 25.8 / 52.0 ms | 29.1 / 54.7 ms | 30.4 / 57.0 ms |

**Pages grew.** A listing ends with its prefix, and the traffic multiplied the versions by twelve. That explains half of the rise at p50, and 5 to 10% at p99.
Scan and merge are a tenth of an entry's cost. Most of the rest is probably the transfer of its XML, which we did not time.
Compression would help only clients that ask for it, and `poolbench` does not, so it was not built.

**The fixed cost grew.** A page waits for the slowest set's read barrier, and each quiet minute had one slow leader (see [slow-leaders](slow-leaders.md)).
Under load a barrier first waits for the next paced round, and that interval grows with the leader's delay. A listing's barrier now starts heartbeats at once.

| Five voters, 2,000 writes a second, round trip of 2 ms, simulated time: p50 / p99 | Before | After |
|---|---|---|
| A listing's barrier, 10 a second | 3.9 / 6.0 ms | 2.0 / 2.0 ms |
| Other barriers, 110 a second | 3.64 / 5.96 ms | 3.69 / 5.97 ms |

That is not measured on separate machines, where a barrier took 7 to 8 ms on average and a commit 3.5.
