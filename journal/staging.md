# Staging bodies on the SSD

## Problem

On 12+4 hard disks, release 0.1.0 spent 24 writes and 30 syncs on a PUT of 760 KB, and 12 reads on its GET. Its tail journal
was on the disks, so 1 KiB PUTs kept five of them busy and eleven idle. Extents averaged a few MiB. A disk gives 150 seeks or 150 MiB a second, so:

- a read of up to 1 MiB must lie in one or two cells, which makes a stripe at least 12 MiB;
- a write must carry several MiB for each drive, so bodies must wait for about 100 MB of others;
- they must be safe while they wait, without a hard disk, and without five copies of every byte on the SSDs.

The bytes that wait cannot be in their final coding. A body that lies in one cell needs m parity updates of its own size, which are five copies
again. Every design therefore codes a body twice.

## Two designs

**Tails.** An extent stays open for hours. Its newest bytes are only in the SSDs' journals, erasure-coded one body at a time.
The writer reads them back and writes stripes. A record never changes.

**Rewriting.** The SSDs hold ordinary small extents, with the journal and the repair of 0.1.0. Compaction later copies them into bulk
extents and relocates their records.

[`staging-rewriting.patch`](staging-rewriting.patch) has the prototype of rewriting, and runs both on one in-memory 12+4 set with 300 MiB of bodies, eight at a time:
`go test ./internal/extent -run CompareStagingDesigns -v`. It copies but does not relocate, and it does not read its copy back.

| | Median 8 KiB: tails | rewriting | Median 100 KiB, up to 8 MiB: tails | rewriting |
|---|---|---|---|---|
| SSD bytes for each byte | 4.28 | 5.95 | 1.43 | 1.87 |
| SSD syncs for each body | 1.8 | 2.2 | 7.5 | 8.4 |
| Hard-disk bytes for each byte | 1.34 | 1.34 | 1.34 | 1.34 |
| Hard-disk syncs, all 16 drives | 112 | 64 | 80 | 64 |
| Extents opened | 2 | 6 | 2 | 4 |
| Records rewritten | 0 | 18,720 | 0 | 544 |

Tails won. Rewriting doubles the catalog's writes, which limit small requests, and wears the SSDs a third more. Its advantages are that a
short-lived body never reaches a disk, and fewer syncs, which are under one for each 3 MiB either way. I expected it to need less new
code. But the journal already treated fragments as immutable facts that any member may hold, and repair already completed an extent from them, so tails needed only
coded pieces and a writer that reads its tail back.

## Decisions

- **Cells of 2 MB, not 1 MiB.** A read of 760 KB crosses a boundary with probability 0.74 at 1 MiB and 0.37 at 2 MB. That is 970 against 1,150 GETs a second
  for 16 disks by calculation, and 1.47 seeks for each GET as measured. Small bodies have cells of 253 KB, which fill sooner and waste less in a last stripe.
- **k follows the size.** Pieces are at least 16 KiB, so a body of 65 KB involves 9 members and one of 192 KiB all 16. Copies are the case k = 1.
- **A failed member means coding again, not a spare.** Keeping one member spare would cost 2% more SSD writes for every body to save a repetition
  in the rare case. A journal therefore keeps pieces of several codings of one fragment, because a late piece of the first attempt must not replace one of the second.
- **Two writes for each sync.** One sync for each write of 8 MB gave 1.5 MiB for each seek in the trickle test: the table of synced prefixes cost two more syncs. Leaving
  that table to the kernel until the extent ends, and syncing every second write, gave 2.3 MiB.
- **Bodies of 8 to 64 MiB wait in a temporary file at the gateway.** Appending them as they arrive would leave ranges unreferenced for as long as the client takes,
  and their extent could be dropped meanwhile. From the file, a rejected commit is simply repeated.
- **No tail in memory.** A set has 32 to 128 open extents with up to 200 MB each. The writer's node has the primary copy of its small bodies, so their reads stay local.
- **While a member is down, repair stages its fragments again** on the others. That restores full protection at once, without touching a record.

- **Stripes go to one drive at a time, with pauses,** unless the writer is behind. On 80 machines with links of about 200 MB/s, PUT p99 was 156 ms while only the
  set leaders were busy. A leader writes the stripes of all small bodies, and sent 130 MB over 16 connections at once. That cause is inferred from the sizes, not traced.
  Another member could do that work, but its link would be filled just the same, and every coded body waits for every member.

## Results

`poolbench hdd serve CASE` on a 32-vCPU VM that runs all nodes, the emulator and the clients, with one SSD for all. One run each. The first multipart row and the
stream and GET rows are of 17e13e3, before writes were paced; the others are of 2a57b75 unless stated.

| Case | Flags | Result | Target |
|---|---|---|---|
| `archive` | `--size 3GB --max-size 64MB --warm-up 90s` | up to 1 MiB: PUT p99 18.7 ms, GET p99 21.5 ms; disks 7% busy | 25 and 40 ms |
| `archive`, 17e13e3 | `--size 4GB --max-size 256MB --warm-up 40s` | 27.7 and 22.0 ms | |
| `bursts` | `--size 3GB --warm-up 125s` | no refusal; PUT p99 30.2 ms; disks 3% busy | 25 ms: missed |
| `get` | `--pools 1 --size 4GB` | 1,019 a second at 94% busy, 1.47 seeks each | 1,000 |
| `stream` | `--pools 1 --size 12GB --catalog-dir /dev/shm` | 1,394 MB/s, 74%; 5.4 MiB for each seek | 80%: missed |
| `multipart` | the same | 740 MB/s, 39%; 7.2 MiB for each seek | 80%: missed |
| `multipart` | `--size 16GB --mib-per-second 50 --seek 20ms` | acknowledged at 97% of the disks' rate, written at 51%; 7.4 MiB for each seek | |

- `bursts` had only begun to write stripes: 32 extents a set take over two minutes to collect their first 97 MB. Markers, which have no body, had a p99 of 14.6 ms; a PUT adds
  a journal round, and the 4% above 64 KiB a further hop and nine syncs, all on the one SSD.
- `stream` ran for 8.5 s with the disks 88% busy, and a seek for each 5.4 MiB costs 16% of their time. Its start and end account for much of the rest.
- `multipart` used 21 of the 32 vCPUs in the servers alone. Half of that is TLS and TCP between nodes, because a staged byte crosses the network 4.67 times; MD5 is 11%.
  Filling the next write from memory while an extent grows fast would save one crossing, and was not built.
- In the slowed `multipart`, paced writes fell behind and drained for 16 s after the last upload. An extent whose next write is already due is no longer paced.

On SSDs without `catalog-dir` (`poolbench serve`, 4+2, two runs each of 0.1.0 and 2a57b75), small PUTs went from 39,700 and 46,000 a second to 45,600 and 49,600, and small GETs from 77,300 and 91,500 to
71,400 and 87,200. PUTs of 64 MiB went from 1,396 and 1,284 MB/s to 1,205 and 1,001 at equal CPU time; the cause is not known. These builds also differ in their HTTP server.

## What failed

- Waiting in place for a full journal deadlocked. The waiting body held an offset, so its extent could not write the last stripe that would have made room.
  The extent now ends before that body, which waits in the queue instead.
- The first retry logic took the sync of an empty extent for new room, and opened extents in a loop.
- Segments of a fixed 4 MiB, with a compaction floor of eight, filled a small SSD although the live bytes were within their limit. Segments now scale with the limit.
- A short last stripe takes up to a cell on m+1 drives, however few bytes it has. On nearly full drives the staged tails then did not fit. Admission now counts a cell
  for each staged extent, and cells shrink on drives below about 25 GB.
- A release could overtake a piece that was still queued, which then stayed until repair found it. Releases are now repeated behind the queue.
- An upload allocated its announced size at once, so clients that never sent their bodies could fill the drives. A drive now holds at most 512 MiB for all of them.
- On disks slowed to 25 MiB/s, streaming PUTs reached 16% of the disks' rate and wrote every byte twice. A drive that was flushing its cache counted as slow after
  600 ms, and each failover read its stream back, which made the next drive late. Large uploads now wait 5 s, and time in a hard disk's queue no longer counts.
- A device error while listing or reading the journal was taken for a missing file, whose segment was then deleted. The simulation found that.
- Near its reserve, a drive has room for fewer bodies than arrive at once. They refused each other until they expired with SlowDown. After 2.5 s of that the drive now counts as full.
- The first cold benchmark read almost nothing from the disks: its data was still staged. `poolstore staging drain` came from that.
