# Reading a source by position

## Problem

A batch followed its records, and the drives paid for that in three ways.

| Shape | What happened |
|---|---|
| Small bodies, dense partition | Each batch in key order read all extents of its partition, with gaps: 15 bytes for each byte moved. From cold hard disks that is a seek for each version. 3.3 million records moved at 2,900 a second, and 33 million moved no batch in 180 s. |
| Large bodies, large partition | Each sweep scanned the whole partition to keep about 200,000 keys, which is quadratic. |
| Multipart bodies, divided slot groups | Parts were read apart from their neighbours, and each target of a divided group read its extents with gaps. |

## Finding the bodies of an extent

| Option | Verdict |
|---|---|
| An index by extent | Rejected earlier: a second write for every PUT. |
| One scan, sorted in a temporary file | Rejected on paper. It costs the least CPU, but 2.3 GB of SSD for each range, on a source that may be full. |
| Always the record lists | A lookup costs about ten times a scanned record, open extents have no list yet, and those of 0.1.0 never will. |
| **One scan if the references fit in memory; otherwise the lists, and scans for the extents whose list falls short** | Chosen. |

A list counts only if its records add up to the extent's live bytes. It names objects, not versions, so an object with versions in every extent makes each
lookup a scan of its own. The finder counts the records that it visits, and returns to scans when those would have been cheaper.

The first lookups used one `SeekGE` for each object and kind, which visits every level: 15 us for each object on a busy machine. `SeekPrefixGE` and one check for
parts in each step took the lookups from 10.8% to 9.7% of the move's CPU time, in one profile each. We had expected more.

## Small bodies: what the target saves

The records must move in key order, and the bodies by position. So the bodies go first, and something must say where each went, and that it was checked.

| Option | Verdict |
|---|---|
| Whole extents at the same offsets; one row for each extent | The plan, and rejected on paper. It carries garbage along. It cannot help a rebalance that divides a slot group, where a third of each extent moves. And nothing shows that a given record's bytes were compared with its CRC: a compaction can relocate a record into an extent after that was copied. |
| The runs of live bytes, four bytes for each run | Built (a3ac5b46), and **wrong**. A location has no digest. A record with a damaged offset lies within its neighbours' run, and would have moved with their bytes, while its true body was dropped. A review found that before it was merged. |
| The runs and a filter of the checked bodies | Rejected on paper: 3.2 bytes for each body, for a second structure. |
| **Each body's range, and 16 bits of its CRC** | Chosen: about five bytes for each body in the leader's memory. Anything that is not listed exactly is copied and judged by its batch, as before. |

The copy still reads adjacent bodies as one piece, so it reads an extent without garbage as a whole copy would. Relocation needs no fence, because a relocated record matches no list.

The saved copies are in the target's log. In the leader's memory alone, each change of leader would repeat up to three ranges, and nothing would keep their extents.
A stop drops them, since no client's delete could free their space.

## Large bodies: stretches

A stretch is cut from the references in position order. Records that lie within it move with it. Its parts of other bodies are saved as the segments that
huge bodies already had, and the old code finishes such a body from the target's list. So the new bookkeeping cannot lose anything: what it misses is copied again.

Two bodies of 10,000 parts in random order got about 8,000 segments each, and each new one was compared with all others in the applier. A test with those took 99 s, and
29 s with one seek instead. Most of the rest was its tiny scan limit.

Bodiless records used to be spread over the batches. They now have batches of their own, in a queue that streams do not wait behind.

## Measurements

### Small bodies

`test/capacity`, one run each, with clean audits. The new runs had their catalogs in memory, and shared the machine with a load average of 60 to 200.

| Versions in one partition | f5cd6ea | 4608556d | Source reads for each byte | Peak memory |
|---|---|---|---|---|
| 3.3 million | 2,900 a second | 91,600 | 41 before, 1.03 after | 855 MiB |
| 33 million | no batch in 180 s | 68,200 | 1.02 | 873 MiB |

The time for each version grows 1.34 times. The new build also has unread removal, but the old one was limited by its source's seeks alone.
Half of each run is the copy, in which the target's disks are not full: they were busy 47% and 35% of the whole runs. The source reads only 2.6 MB for each seek. We assume that the blocks of the record lists cause that, since
each costs a seek, one after the other. In the last fifth of the large run the rate fell from over 200,000 to 92,000. The machine's load had doubled by then, and we did not trace it.

On SSDs, one run of `poolbench move --versions 2000000 --partitions 4 --rate 0` with the first design read 1.52 and 1.75 bytes for each byte, against 15 in [move-benchmarks](move-benchmarks.md). We do not know why that is above 1.03.
In a profile of two million versions in one partition, the lookups took 11% of all CPU time, and the workers' copies 4%.
**The alternating runs with and without copying ahead were not made,** so its own gain in CPU time, and its effect on a loaded move's rate and p99, are unknown.

### Large bodies

`poolbench hdd move --zero-bodies --max-size 1GiB --rate 0 --no-new-pool --versions 52000 --seed 1`, 12+4, one disk in each node. A temporary patch put all 41 GB into the draining pool, which gives
its slot groups about 2 GB each. It also widened the planner's tolerance as if the other pools were as full, and switched the changes off. **One run each,** on 32 cores whose host withheld up to a third of the CPU time,
so the seeks are firmer than the rates. All audits were clean.

| Five pools, disks 3 times slower | Source MB for each seek | Share of the roofline: whole, sustained | Busy: source, target |
|---|---|---|---|
| Cuts inside slot groups; batches follow records | 2.43 | 49%, 54% | 72%, 42% |
| Cuts between slot groups | 3.32 | 51%, 59% | 68%, 43% |
| and stretches | 4.29 | 53%, 61% | 67%, 46% |
| Both, with three pools and disks 2 times slower | 4.78 | 66%, 78% | 62%, 79% |

The record lists play no part at this size. With three pools the targets' disks are the limit. With five the source is, and **80% is missed**. Its busiest disk was busy 78% of the whole run and the mean one 67%,
and a fifth of that time went into seeks. No version moved in the first fifth of that run. In a similar run, all 32 streams started at once: we infer that the restarted leader had not yet classed its drive as a hard disk.

Reading the k least busy shards could win the difference between 67% and 78%, which gives about 71% sustained. [It was built later.](least-busy-shards.md) A cheaper first step: the leader knows each extent's data drives, and could choose
the next stretch by them. The rest needs longer reads, since a stretch of 386 MB ends within a write of 96 MB.

The aligned cuts cost balance. The worst pool of `TestRunsEndWithinOnePointOfCapacityShares` is 0.75 points from its share after a decommission. A rebalance keeps its exact cuts, because its sources are not its limit.

## One copy

A move, a compaction and an upload that changes its owner had three loops in four places. `extent.Copy` replaces them. Compaction now also checks each new location against the
CRC that was written there. An upload's copy is checked against its CRC but not read back, like the upload itself.
A compaction's test found a bug of the change at once: after a member's failed copy, the local one appended to its location.

## The fall of the rate near a run's end

On 1,000 nodes, c441581 fell from 350,000 versions a second to 93,000. We rebuilt that geometry in simulated time: sources of 655 slots that each give 131 with 70,000 records,
eight of them into two targets, with clients.

| Build | Rate until the first source ends | Afterwards | Whole run |
|---|---|---|---|
| cad09937^, the last before steady-moves | 9,400 a second | 1,000 for the last 15 s | 81 s |
| 859533ba | 21,000 | all sources end within 3 s | 30 s |
| 98f471be | 19,000, in steps | the same | 33 s |

The last source was the one whose slots crossed a partition's boundary. Its two narrow ranges cost its log 4 for each removal instead of 2, and its imports were smaller in proportion, so
it got half of the others' share and then ran alone at a quarter of a log's rate. One source in eight crosses a boundary at that size, and one in four is divided between two targets.
[steady-moves](steady-moves.md) had already removed the smaller imports, and unread removal has since removed the cost. We changed nothing for it, and **it has not been run on 1,000 nodes again.**
The rates of the three builds are not comparable, because their logs' gates differ.

The last row showed a cost of copying ahead. On many machines a flow has a single range, and its logs idled until all of that was copied. Under clients, the first fifth of a flow's
first range now moves in ordinary batches meanwhile. The same run then took 30 s; these times are sampled every 3 s.

## Limits that remain

- A saved segment keeps its extent until its body commits or its source is dropped. After a stop, compaction can empty such an extent of records, and then looks for more, with a growing delay and within its budget for scans.
- The source's leader does all lookups and translations.
- While a flow's first range is copied, the status's remaining time is up to ten times too long. Later ranges overlap their copies with the imports of earlier ones.
