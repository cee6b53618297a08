# Keeping the replicas that an override supersedes

**Problem.** A replica that met a higher generation discarded its log, and a snapshot then replaced its catalog. After a false `--powered-off`, or with a fenced node that was only slow to return,
that was the only record of acknowledged writes. The set kept their bodies, which nothing could find any more.

## How to keep it

| Option | Result |
|---|---|
| A Pebble checkpoint beside the database | It hard-links tables, and our reclaimer truncates a table once its name is removed. The checkpoint would be emptied. |
| Write a snapshot to a file | It copies the whole catalog while the set waits for voters. Nothing could open that file. |
| **Stop the replica, rename its directory, start an empty one** | Chosen. It is atomic, and the way back is a rename and the override that exists. The test does that, and reads every acknowledged object. |

The empty successor starts in the new generation. Otherwise a leader of the old one could add it again, and each meeting would keep another copy.

## When to keep it

| Option | Result |
|---|---|
| Always | Every survivor of every override would need room for two catalogs. |
| If its commit index is beyond the fork | A follower does not know of the last commit of a dead leader. So the end of the log counts. |
| If Raft's order puts its log after the fork | A restored copy elects leaders of higher terms on a shorter log, so its original would count as older. |
| If its term or its index is higher | My first version. A model's review showed that a copy can also outgrow its original. Only a log that ends in the fork's term is a prefix for certain. |
| Store the fork in the membership | It needs format version 5, and a change of the log's format for a hint. |
| **Spread the fork in polls, in memory** | Chosen. An unknown fork keeps the replica, which costs only space. |

Two other paths destroyed such a log. A heartbeat that contradicts committed entries made a replica discard it. And a fenced voter whose vote had moved was deleted without ever running. Both keep it now.

The release no longer waits for a write quorum, because kept catalogs can take the space that the missing voters need.
