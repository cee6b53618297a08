# A full catalog filesystem

## Problem

In 0.1.0 only bodies checked for space. When a catalog's filesystem filled, the next log write or flush stopped the replica,
and opening it needed a write too. GET and DELETE got 503 until someone enlarged the filesystem, and `status` named no cause.

## Options

| Option | Result |
|---|---|
| Refuse writes below a threshold | Needed, but another program can still take the last byte. |
| One ballast file that an operator deletes | Needs an operator, and gives everything to whatever filled the disk. |
| Preallocated files, released one at a time by the write that fails | Chosen. It also holds inodes, and covers quotas, which `statfs` does not show. |
| Block a write until there is space | Not built. Reads would go on, but a restart cannot wait. |

A reserve for the largest compaction is about as large as a small catalog, which would double its size. So that part is
held only once the filesystem is half full. A filesystem that goes from half empty to full in one step has 16 to 48 MiB for each replica.

## What else had to change

- **The log.** Each sync pads a 4 KiB block, so 4,000 sequential deletes would use a 16 MiB reserve. A full replica keeps two segments of 512 KiB.
- **Compactions.** A failed one stopped the store. It now fails alone, before the last quarter of the reserve, and is retried after a pause.
- **Deletes freed nothing**, because Pebble compacts level 0 only after six flushes. A nearly full replica compacts after it has lost 1/32 of its
  records. The first version did so only while full. After deleting all of 6,400 keys it then took 374 new ones: the first compaction had
  ended the full state, and the later deletes stayed as garbage.
- **Inodes.** The first reserve had 32 files, and a compaction could use them down to exactly the level at which deletes are refused.
  With small tables and no free inode, it did. A catalog now holds 128, and compactions leave a third.
- **Markers** are deletes to a client but records to the catalog. They may use half of the reserve, so deletes by version ID always have the rest.

## One full voter

Refusing writes whenever any voter is full would let one stray file stop a set, although killing that node would not. Writing around every
full voter would use up one reserve after another when the set fills evenly. The leader tells the cases apart by the other
voters: it writes on only if a quorum has 16 times the margin left. Followers report their space in heartbeat responses.

A voter that is written around stops when its reserve is gone. It can then neither apply nor compact the deletes that would free
its space. So if it cannot reopen, and the other voters have a quorum and take writes, it deletes its replica and restores a snapshot.
That gives up a stale copy, as for a corrupt replica. If the snapshot does not fit, it counts as down until space is freed.
This was wrong: the copy need not be stale, and writes were lost. See [replica-deletion](replica-deletion.md).

## A follower that used up its reserve on deletes

`test/exhaustion` deletes 29,000 keys of 1,000 bytes from a full catalog of 128 MiB. On a busy machine, a follower stopped
in about one run of three. A manual compaction in Pebble rewrites its whole range at once, and the range was a first key byte, which
is nearly the whole database. It could not fit, used three quarters of the reserve each time, and paused the ordinary compactions,
while tombstones kept arriving. `ReclaimSpace` now splits the key space at the last level's tables, into ranges of half a base level.

Deletes are still not slowed for one voter that falls behind, since that voter may have been filled from outside.

Once, on a machine with a load above 100, `status` did not show `catalog_full` after a 507. The level can fall again
when the log is truncated, which may be the cause. See [bug-status-after-507](bugs/bug-status-after-507.md).

## Room for a second copy

Two open bugs had one cause: catalogs could fill all of their filesystem but a compaction's worth. A returning voter then had no room for a snapshot,
and a slow voter none for the tombstones of mass deletes.

| Option | Verdict |
|---|---|
| Delete the old replica once the leader says that the new one fits | Not built. It deletes an intact replica before its successor votes, which [replica-deletion](replica-deletion.md) rules out. |
| Call a set full when the catalogs take 40% of the SSD | Not built. It needs an account across replicas, and staging or another program could still take the rest. |
| Each replica's reserve holds 9/8 of its catalog | Chosen. It replaces the estimate of the largest compaction, and adds up by itself for several replicas on one SSD. |

The reserve is allocated from a third full, not half, or it would take all free space in one step. Delete markers may use only the last eighth.

**Cost.** Catalogs can fill about 45% of an SSD. The sizing guide already asked for twice their size. A cluster that is above that refuses new versions after the upgrade.

That alone did not save the slow voter: 6 of 6 runs still failed. A trace showed its log at 6.5 MB of 16 MiB, because only a flush shortens the log and the follower kept
appending. A full follower now declines appends while its log waits for a flush, and those that are already committed while it has a backlog. It then lags, and delays no commit.

| `TestSlowVoterOfAFullSetHasRoomForMassDeletes`, 4 ms for each write of one voter's tables | Filesystem | Failed runs |
|---|---|---|
| Before | 32 MiB | 2 of 2 |
| With the larger reserve | 16 MiB | 6 of 6 |
| With both changes | 16 MiB | 1 of 56 |
| With both changes | 32 MiB | 1 of 40 |
| Also with one write at a time while it catches up (not kept) | 32 MiB | 3 of 38 |
| With both changes, and the leader's own backlog | 32 MiB | 0 of 120 |

Its course depends on Pebble's scheduling, so it first ran only with a flag. I guessed that the last failures were bursts while the follower caught up.
A trace of one showed that the slow voter had become the leader, as the last one that was not full. A leader cannot lag, so its own backlog now always slows the writes.

Repeated later, that test never failed, but hung in 1 of 118 runs. A stalled commit held Pebble's mutex while the slow flush slept, and a waiter for that mutex stops the clock of a synctest bubble.
The delay now ends during a stall. The test then passed 300 of 300 runs, and is part of `make test`. Its schedule still varies from run to run.
