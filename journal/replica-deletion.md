# When a replica may be deleted or given up

## The problem

Two sequences lost acknowledged writes in a 2+1 set with at most one lost device.

1. C's SSD is frozen, so writes commit on A and B. B's SSD fills, and B deletes its replica, because the set answers a read.
   Then A's SSD is lost. A read barrier needs only heartbeat responses, and C sends those although it stores nothing.
2. C is down, and A and B cannot reopen for lack of space. They answered polls with "no replica", which counted as lost, so
   `cluster recover` went on from C. With A full and B rolled back, B and C went on without any override.

The simulation had each of these faults, but its full devices always left the reserve, so a replica always reopened.

## Options

| Question | Option | Verdict |
|---|---|---|
| Proof for a deletion | A read barrier | The bug. |
| | The others' logs have reached the commit index | True of the past only. The vote stays, so the set has one voter fewer than it counts. |
| | A membership without the replica, stored by m+1 voters | Chosen. It is a log entry, so it covers all before it. |
| A corrupt replica | Rename it, start an empty one, delete it after the successor votes | Needs room for two catalogs, and one wrong verdict on every node would empty the set. |
| | Leave it in place, and have the leader remove its vote first | Chosen. It shares the one proof. 2m voters have the same quorum as 2m+1, so only one is removed at a time. |
| A replica that cannot open | Absent | Safe, but a set of three with one full voter then survives no restart. |
| | It answers polls from its log | Chosen. The others go on unless it has the best log. It cannot raise its term, so it is polled after them. |
| A failed or missing drive | Absent | Every cold start of a set of three with one dead drive would need an override. |
| | Not waited for, but fenced before an override | Chosen. It is one of the m failures of the fault model. |
| The fence | `node evict` | It needs the quorums that are missing. |
| | `cluster recover --fence` | Chosen. Each replica checks the list again, because an override stays in effect for 15 s. |

## What it costs

A full replica in a set without an idle member no longer recovers from deletes that it has missed; an operator must free space.
If such a replica has the longest log at a cold start, the set waits for that space, even if the tail was never acknowledged.

## Other paths

| Path | Finding |
|---|---|
| A log that does not continue its state machine | Its segments were released after 30 idle seconds, with no leader. They now stay until a snapshot is stored. |
| A corrupt control voter | It was deleted at once. It now needs the same proof as a catalog. |
| An unreadable `control/node` | A lack of descriptors made a member offer its drives as empty. It now stops the start. |
| A placeholder for a corrupt record | It asked the map's voters, and so missed one whose vote was moving away. |
| Log truncation, snapshots, tombstones, reserve files | Sound; each comment says why. |

## Checks

Every third seed of the simulation combines m slow, m full and one lost device. Two broken builds restore the two bugs.
`test/exhaustion` runs both sequences on real processes and ext4 volumes. `models/recovery` includes respondents that cannot
raise their term, but a poll is one step there, so the order of the two polls rests on the argument at `pollFencedVoters`.
