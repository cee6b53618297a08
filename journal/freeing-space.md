# Freeing space as background work

## The problem

In two runs of `poolbench move --versions 8000000 --rate 50000 --connections 2048`, the decommission's PUT p99 was 623 and 590 ms, against 15 with no move.
The six worst seconds each discarded 390 to 560 MiB. A drive truncated a deleted shard by 256 KiB at a time, but only for 3 s of a request for up to 256 extents,
and then freed the rest at once. A walk empties all extents of a range together, so that was the usual case.

The disk is a virtio device under ext4 without a journal, mounted with `discard`. A truncation returns when its discard has ended. Medians on a busy machine:

| Step | 64 KiB | 256 KiB | 1 MiB | 4 MiB | 16 MiB |
|---|---|---|---|---|---|
| ms | 0.37 | 0.48 | 0.81 | 1.5 | 3.1 |

So the small steps were wrong too: they cost five times the device time of 4 MiB ones, and a volume with a limited rate counts each as a request.

## Options

| Option | Verdict |
|---|---|
| Requests of four extents, paced as before | Rejected on paper. The leader's collector and the end of a run would wait for the slowest drive. |
| Only the drive's gate | Rejected on paper. It ignores delays under 2 ms, and its floor of 60 requests is 120 MiB a second for each of the drives that share a device. |
| A queue of extent IDs, whose files keep their names | Rejected on paper. The inventory would see orphans, and a late removal could hit a shard that was rebuilt after an override. |
| A directory of renamed files | Rejected on paper. It is a new format, and needs cleaning at start-up. |
| **Unlink at once, keep the descriptor, and truncate under a gate of its own** | Chosen. Names change exactly as before, and the end of the process frees the rest. |

The step grows with the backlog, so the gate's floor keeps up with any rate of deletion within about 100 s.

With 1.5 million versions, the decommission's PUT p99 was then 26 ms at 36,000 versions a second, and its worst second 66 ms (one run).
**With 8 million it is still 377 ms**, in two runs, and there is no short run from before the change to compare with. See [one-machine-moves](one-machine-moves.md).

A filesystem with a journal discards when that commits, and not in the truncation. The gate then sees no delay, and only spreads the work. That was not measured.

## The catalog's tables

Pebble deleted obsolete tables whole, at 64 MiB a second for each of a set's five replicas. In four runs with a trace of events, such a deletion overlapped
1 to 9% of all PUTs, and 15 to 47% of the slowest 1%. Tables now take the same path as shards, and Pebble's pacing is off.
The scrub opens tables by name, so it had to learn that one without a name may be truncated. The gain of this change was not measured alone.
