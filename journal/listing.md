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
