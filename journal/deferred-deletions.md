# Keeping what a cold start may have lost

## Problem

After a crash, all SSDs of a set can go back by less than the marks' lag. The drives then hold exactly what a crash leaves of uploads that were never committed, so the loss cannot be noticed.
Repair truncated or deleted those bytes, and the original SSDs no longer helped. [An earlier attempt](bugs/bug-short-rollback-destroys-bodies.md) kept them until an operator's release, and so leaked files at every power loss.

## Decision

The first leader after a cold start logs one entry that names the open extents and the skipped IDs, with a time seven days ahead. It replaces the entry that skipped those IDs.
The entries form one queue in `KeptExtents`, so every path that already spared kept extents spares these. Repair ends the ones that are due, lists the drives, and truncates the extents that remain.

| Question | Choice | Why not the other |
|---|---|---|
| Clock | the leader's wall clock | Counting the leader's running time survives a wrong clock, but logs an entry an hour for a week. A clock that is days behind at the cold start shortens the week. |
| A full set | all deferrals end when a drive or the catalog is full, or staging is blocked for a minute (ten with a member offline) | The bytes are a precaution against a fault outside the model. They must not cause one inside it. Blocked staging alone is no signal: a power loss with full journals blocks it for about 10 s. |
| A loop of cold starts | beyond 64 entries, the two oldest merge with the later time | Dropping the oldest would end a deferral early. |
| Status | no problem is reported | Every power loss would leave an advice for a week, with nothing to do. |
| Intents of transitions | not kept | They expire by themselves, and an entry names only extents. |

[The catalog's archive](catalog-archive.md) does not use this queue.

## Limits

The present catalog goes on. What it compacts, moves, tiers or deletes of extents that were closed is gone for the original SSDs too, and the way back is an override, which gives up the writes since the rollback.

## Swapped hard disks

A drive and its copy have the same identity, and the set cannot know which is the original. `status` called the older ones copies, and advised bringing back "the original drives" while those were mounted.
It now names the mount points and the time until which the other drives ran, and says to keep both.

## Tests

`TestRepairKeepsTheBodiesOfAShortRollback` was an expected failure. `TestOriginalCatalogsBringBackTheWritesOfAnUnnoticedRollback` takes the whole way back, `TestQuarantineKeepsAnInterruptedUploadUntilItEnds` covers the three ends,
and `TestBodiesStayOnTheDrivesThatRanLastAndStatusNamesThose` the swapped drives. About half of the simulation's seeds have a quarantine of 30 s, and their check for leaks catches one that never ends.
A model's review pointed out that production spends a week in quarantine after each power loss, so the others keep it through all faults and the decommission, and release it before that check.
