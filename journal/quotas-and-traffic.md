# Quotas and traffic

## Quotas

Other stores have admitted 4 TB under a quota of 1 TB from a scanner's figures, let concurrent writers pass one stale check, and skipped forms. Each set already counts each bucket at apply.

| Option | Excess | Cost | Built |
|---|---|---|---|
| Each gateway compares with its last reading | The room times the number of gateways. With the share check disabled, the test of 60 writers fails. | None on the write path | As a mutation |
| One node decides every write | None | A round trip for each write, and one node's limit for a bucket | No |
| A budget for each set, in its log | None | Budgets must follow handoffs, and a key cannot choose its set, so one set refuses while others have room | No |
| **Local shares, and one arbiter near the quota** | At most an eighth of the room of 5 s ago | A reading every 2 s from each writing node. Near the quota, a round trip and a reading. | Yes |

On six nodes in memory, 60 concurrent writers stored exactly 10 objects under a quota of 10, and 48 continuous writers exactly 400 under 400.

Room is claimed at the commit, not when a body begins. A claim then lasts milliseconds, needs no renewal, and covers bodies of unknown size. The check before the body only saves its transfer.
A reading may or may not include a claim that is being applied, so the arbiter waits for such claims before it refuses. Otherwise the last object that fits could be refused.

**A move is not exact.** The sum counts a version twice between its import and its removal, and counts a deleted one until the walk reaches its source. In one decommission of 200 objects, before removals
waited for the archive, 413 samples 100 ms apart all gave 200. Correcting the second case needs the size in each tombstone, which is a change of the record format.
Answering 503 for every refusal during a move was rejected: moves take days, and a full bucket would then never say so.

## Traffic

Totals must outlast the nodes that counted them, since retiring nodes is the main job.

| Where | Why not |
|---|---|
| A file on each node | It leaves with its pool. |
| Objects in a hidden bucket | They would move by themselves, but change every count of versions that an operator checks. |
| Properties of a set | They stay in their set, so retirement would have to wait for a copy. |
| The settings | Each report would be a revision that every set must log. |
| **The control group's state** | Chosen. One small entry for each node and interval, deduplicated by process and sequence. |

The simulation found one fault: nodes of a retired pool still serve S3, and `bucket usage` did not ask them for their counts.
