# Reading an owner and its sources at the same time

## Problem

A listing waited for its slowest source and then for its slowest owner. On 1,000 nodes its p99 was 418 and 557 ms in the two moves, against 250 ms.
On 80 machines it was slower even when the walk hardly ran. Key reads and version deletes asked a source's leader, and hedged after 30 ms.

Reading both at once is unsafe as it stands: the owner is read, a version is imported and removed, the source is read, and neither page has it.

## Options

| Design | Outcome |
|---|---|
| The reader sends a position of the source that it knows to be safe, as key reads did. | Rejected on paper. One of 1,000 gateways lists about once a minute, so its position is always old. |
| The source keeps removed records for some time. | Rejected: it relies on clocks. |
| A removal stores its receipt's position, for each target. | It needs further rules for a target that was not read, or that has handed the slot on. |
| **A removal stores its receipt's ownership epoch and position, for each slot range.** | Chosen. One comparison covers later handoffs too, and it replaces the safe positions of key reads. |

`models/sourceread` shows nine rules necessary. It found one that I had missed: a slot goes from an owner at format version 3 to one whose log
is still at 2, and whose receipts have no sequence. A seal now names its format version, and `Acquire` waits for it.

**Only removals in the page's key range count.** A set that is both owner and source gets one request and makes one scan, after its barrier.
So its page can be much later than another owner's. Each replica therefore keeps the key ranges of its last 256 removals in memory.
On 18 processes, moving 108,000 to 124,000 versions a second for 9 s beside 160 listings a second, no owner was read again.
A build that ignored the key range read 173 again, but the machine was overloaded in that run, so the two are not comparable.
On 32 machines, none of about 750 listings read an owner again at 88,000 versions a second.

**The first listing needs no discovery.** Owners return their sealed rows unasked, and the map names the draining pools. A predicted source is
awaited only if an owner lists it, which replaced a timeout. Skipping a source by key range was rejected: a page spans all of a source's partitions,
and the walk finishes them one after another.

**A scan starts at a sealed partition's first remaining record.** Over 1,000 removed records, it makes 1 internal step instead of more than 1,000.

## Followers and hedges

Each caller keeps to one follower, so that its reads share packets. The hedge delay follows the 95th percentile; 5 to 6% of reads were hedged on 32 machines.

- A follower that is cut off stays correct, but can name a location that compaction has dropped, and the gateway's two retries would ask it again.
  So a follower with sealed slots passes a barrier twice a second, and answers 300 ms late without a recent one. Refusing would make a source without a quorum unreadable.
- A dial takes three round trips, so a gateway that lists rarely asks a replica to which it is connected, even the leader. That is not measured.

## Measurements

32 four-core servers, 12+4, four sets draining into four, 12,500 requests a second of `small`. One run for each commit. While the run is paused,
slots have sources and nothing else differs, so "paused" against "afterwards" is the cost of the protocol.

| p50 / p99 in ms | Before (`87d52f5`): paused | afterwards | After (`35659f8`): paused | afterwards |
|---|---|---|---|---|
| Listing | 44.0 / 96 | 37.4 / 75 | 37.4 / 76 | 34.8 / 70 |
| Version delete | 18.9 / 44.5 | 17.2 / 38.4 | 19.7 / 41.5 | 16.9 / 36.9 |
| Marker, which reads no source | 17.7 / 39.4 | 16.9 / 37.9 | 18.2 / 38.4 | 16.6 / 36.4 |
| A source read, p99 | 12.0 | | 8.6 | |

With the walk running, every operation's p99 was still 1.3 to 1.6 times that when paused, markers included. The listing's ratio was the lowest.

## Version deletes still take one more round trip

[unread-deletes](unread-deletes.md) has since removed it.
The entry must carry the source's record. Proposing a tombstone at once, beside the source read, was rejected: the entry that deletes a tiered version must
also write its pending remote delete, Object Lock must be checked first, and the reply says whether the version was a marker. Letting the gateway ask the source
to forward the record would save one of three hops, and needs gateways that know the sources.

## The body of a small GET

- The GETs of one barrier were read by one call, and all waited for its slowest drive. Each drive's GETs now finish by themselves, with the same number of requests.
- An extent that is not cached took a call and a read barrier to look up, and delayed its whole batch. A new owner has cached neither the source's extents nor those that
  the walk keeps writing. A layout never changes, so the lookup now has no barrier, and runs during the GET's own.

The two were measured only together, and on other machines than the run before. With no move, a body read took 3.0 ms on average and 12.3 at p99,
against 5.0 to 5.9 and 16.3 to 16.9 in two earlier runs. A GET's median was 1.9 ms above a HEAD's, against 3.4 and 4.1.

## Handoffs

A request waits at the new owner, and a gateway's backoff ends when a new map arrives. On 32 machines the wait was 63 ms on average and 145 ms at p99.
Acquiring before the control group has logged the seal would save one of three commits, once for each run. It was rejected: a repeated seal no longer
returns slots that have been released, so a new control leader might never finish that handoff.
