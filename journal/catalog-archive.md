# Archiving the catalog, and restoring a set from it

A set's SSDs held its only catalog. [The model](lost-set-model.md) gave the rules, and [docs/archive.md](../docs/internals/archive.md) describes the result and its cost.

## Decisions

| Question | Choice | Why not the other |
|---|---|---|
| Where the bytes go | files of their own, whose names describe them | An extent needs a catalog to be found, opened, repaired and dropped. Each of those paths would have had an exception. |
| Where the log comes from | a voter's Raft log, which it keeps until a block has it | A tap on the state machine needs a buffer, and loses its place with each leader. |
| Who writes | a follower, on the leader's order | Compressing a checkpoint would take the leader's core and link. |
| After an override, a restore or a gap | a new *lineage* with a checkpoint | Log indexes repeat then. |
| How destruction waits | the step that destroys calls `WaitUntilArchived` first | The [deletion queue](deferred-deletions.md) would log a second entry for each drop, and covers only extents. The wait needs no stored state. |
| A version whose staged body is lost | keeps its record, and is listed | Deleting it would bring an older version back unnoticed, and break its lock. A member that returns may still have the bytes. |
| The report | a property of the set's catalog, which passes to another set at retirement | The control log is no place for millions of keys. |
| Full drives | the set *suspends* the archive | See below. |
| Staged bytes | written after 12 minutes | A shorter bound costs a slow trickle of uploads more seeks for each byte. The test of that cost now uploads faster. |

The model's second rule, that a remote delete checks for a live version, was in `evaluateAbandonTransition` already.

## What reviews found

- **A deadlock on full drives.** Freeing space waited for the archive, and the archive for space. A set now logs a suspension, and marks it on its drives, so that a restore knows that files may be gone.
  Its first version also waived receipts and remote deletes, which destroy *other* sets' data and free nothing here. They still wait.
- **A checkpoint filled a nearly full SSD** (found by the exhaustion tests). Its iterator pins replaced tables, which the reserve counts as free. A voter now refuses or abandons a checkpoint when they exceed its spare bytes.
- **Fifteen seconds of log filled a small SSD.** `TestCatalogThatClientsFilledRecoversByDeletes` failed 5 of 18 runs, and none of 42 without the archive. Each new log segment now starts a block, and it passed 24 of 24.
- **A restore could miss a block** whose copies were on one emptied drive and m slow ones. It now waits for every drive's listing.

## What the simulation found

- **Lost versions.** A restored target logged its settings before it skipped the lost positions. A receipt of the lost state then named a position that existed, and the source removed its copy.
  The skip is now part of the restored state.
- The check of bodies asked the sets that had taken over slots, and never ended if one of those was lost too. It also excused a body because of a delete that its owner had not archived.
- The votes of absent nodes moved only after ten minutes, and meanwhile the restored set had too few voters.
- Voters with full SSDs kept their logs for the archive, and could not free any space.
- A `sync.Mutex` that is held across I/O stops the simulated clock. The locks here are channels.

## The cost to a move

The first version wrote every block to all k+m drives, at most every 3 s. On 3+1 emulated disks it made a move of 45 s take 57 s, with 36% more seeks (one run each).
A worker kept its slot while its removals waited, and each of the waits at a run's start and end took a whole interval. Now small blocks are m+1 copies on drives that take turns, the first blocks after a quiet period
are not delayed, a fast log shortens the interval, and the worker frees its slot after the imports.

### Measured again

[The manual](../docs/internals/archive.md#cost) has the runs. A move of large bodies took 5 s longer at 26 s and also at 81 s, and its targets' disks were busy for the same 24 s with and without the archive.
So the cost is idle time, not disk time. My first reading of the short runs, 8.5% of the sustained rate, was wrong: progress counts removals, which lag by up to 3 s.

After a flow's last copy, its source now asks both archives to drop their spacing. The three builds ran side by side on a machine with a load of 80 to 560:

| 6,500 versions, 4.9 GB, commit 98f475e1 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No archive | 25.7 s | 49.5 s | 36.1 s |
| Archive, always spaced | 32.0 s | 56.1 s | 41.8 s |
| Archive, expedited at the end | 30.1 s | 53.4 s | 41.2 s |

**That gains 0.6 to 2.7 s, where I expected 5.** In process, with small bodies only, the end fell from 1.5 to 4.2 s to about 0.7 s. On the emulator the last steps still came 3 s apart, and the last was one large body.
By reading, a body in segments waits for every batch that has copied a part of it, *including that batch's removals*, and meanwhile is not in flight, so `hasStartedLastCommits` is false.
Ending that wait when the segments are saved should remove the rest. It was not tried.

With bodies of 1 KB, the archive adds 13% to the bytes written, and by [an earlier run](small-version-costs.md) about half of that is checkpoints. The further seeks and bytes come to about 4% of the eight disks' time.

## The time of a restore

The aim is 130 million versions in 30 minutes. **A quarter of that took 102 s** (a3e09697, 32 quiet cores, 3+1 emulated disks, one run), which scales to 7 minutes.

| Run | Load | Restore |
|---|---|---|
| 2 million, unversioned, fec34cc5, 12 cores of a busy machine | 53 s | 35 s from 141 MB of checkpoint and 128 MB of log; 17 s from a checkpoint alone |
| 32.8 million, unversioned, fec34cc5 | 737 s | Still reading 3.5 GB of checkpoint and 0.9 GB of log when the run's 885 s ended |
| 2 million, versioned, 12 cores, files in memory | 25 s | 12 s, and 9 s |
| 32.8 million, versioned, a3e09697 | 517 s | 102 s. A second restore read its checkpoint in 28 s, and was then cut off by the run's limit. |

The first large run was wasted: the small one had shown that its load would barely fit. The loader's bucket was also unversioned by accident, which adds a lookup and an index entry to each write.
**So the restore of a large unversioned catalog is not measured.**

The small unversioned run replayed about 50,000 versions a second. With a log as large as its checkpoint, 130 million would then have needed over 20 minutes for the log alone.
So beyond 2 GiB the log is limited to a quarter of its checkpoint. That gain is computed, not measured. The large versioned run replayed about 190,000 a second, and would not have needed the limit.
It costs up to four times as many checkpoints in a large set.

With 32,000 records for each extent, the loader's leases expire, and repair reports the sparse shards as corrupt; the [command](../docs/internals/archive.md#cost) therefore uses 500.

## Limits

- Deleting a bucket does not wait for the archive. A restore may bring back versions of that bucket, which nothing can reach or delete.
- If a source is lost between its seal and the seal's block, an owner's change to one of the lost versions has no body, and lies in the reported interval. From format version 6, `set lost` scans for such records if the set has lost a handoff.
- The reclaimer of deleted versions waits for a block after each 512 records, so on hard disks it is slow outside runs.
- `node check` ignores the archive's pieces. It has the parity of the bodies, so the answer differs only while a rebuild is pending.
- The recovery point in `status` is the catalog's. The bound on staged bodies is a timer, and nothing reports its age.
- A crash during the load of the checkpoint repeats that load.
- A log entry must contain all that it applies. One that refers to a file needs that file in the block too.

## A deposed leader's lineage

A reader found that a leader's writer can complete the first checkpoint of a lineage after the next leader has listed the drives. If that leader continued the old lineage, or had
a slower clock, a restore took the late checkpoint and lost all that followed, while `status` showed a fresh recovery point.

| Option | Verdict |
|---|---|
| Order lineages by generation and term | Rejected: after a rollback, the present term can be lower than an archived one. |
| Start a new lineage when a repair lists a higher one | Taken for lineages that the log cannot know, but alone it leaves ten minutes between listings. |
| **Commit the lineage before its first block** | Taken. A deposed leader cannot commit it, and each later leader starts above it. It is a property, so it needed no opcode. |
