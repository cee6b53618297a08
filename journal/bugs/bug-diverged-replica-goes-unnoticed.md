# A replica that diverged under the last release went unnoticed

**Found by** a model following the changelog from c2996e1, on real processes.

**How it showed.** Under c2996e1 a replica could apply entries twice, [after a snapshot](bug-old-log-applied-after-a-snapshot.md) or
[after an override](bug-fenced-replica-applies-log-twice.md). After the upgrade `status` was healthy and a scrub found nothing. The replica listed duplicate and
deleted versions, and once it led it returned their bodies and [lost writes](bug-upgrade-steps-let-a-diverged-replica-lead.md).

**Cause.** A scrub checks each replica against its own checksums. Nothing compared two replicas.

**The trace.** Every command advances the catalog's position, so such a replica's position stays too high. That also explains the lost writes: gateways
put the leader's position into their request IDs, and the other replicas refuse an ID from their future. A healthy replica's position cannot differ, because version IDs are made from it.

| Option | Result |
|---|---|
| A digest of all records at one index, in the scrub | Not built. It pins tables for a whole scan, needs both sides upgraded, must excuse corrupt records, and ends long after the rolling restart has moved the leadership. |
| The position at one index | Chosen. The query for a corrupt record's copy reads any key, so c2996e1 already returns its index and position atomically. The asking replica remembers its own last 4,096 positions. |
| A diverged replica never campaigns | Rejected: the set would stop whenever that replica has the only complete log. It campaigns, serves nothing, and hands over. |
| Exclude the minority, or everyone above the lowest position | Rejected where a majority is ahead alike. Either side may then hold the only record of writes. |

**Fix.** Each voter compares its position with the others', while both logs end in the present term and generation. One that is ahead serves no request and
no snapshot, and gives up the leadership. No transfer goes to a replica before its first comparison. `status` names the replica, `node check` refuses the other voters, and the leader drops no extent.

**What failed.** The first version polled through `pollNodes`, which spreads refused processes, so a stopped clone took its original with it
(`TestCloneOfARelayedNodeStops`, 21 of 40 runs). Its leader also compared only once a minute, and dropped extents meanwhile.

**On real processes.** A voter of a 3+2 set diverged under c2996e1, by 20,237 commands. That took 57 MiB of small deletes in its log and a throttled restart; with large commands, nine attempts failed.

| From copies of that cluster, under load, one run each | Result |
|---|---|
| Upgrade to the build before this fix, kill the leader three times, empty the diverged SSD | The replica led. The audit found 251 wrong version lists or bodies. |
| The same with the fix | It was named, and another voter led. No wrong answer, and healthy at the end. |
| Upgrade one other follower, then replace the named SSD | `status` named it while it still ran c2996e1. No wrong answer. |

A healthy cluster of eight nodes with both builds, two runs, 34 kills and 8 emptied SSDs logged no difference, nor did 28 simulation runs.

**Cost.** 128 KiB for each replica, and three small calls for each pair of voters a minute, or every 5 s from the leader. A set with a diverged replica frees no space, and has one voter fewer that can lead.

**Later.** A majority that had diverged alike still answered, and so did a replica that won an election before its first comparison. [Both are closed](../divergence.md), and the rules above have changed.

**Limits.**

- Writes that it acknowledged as the leader are not merged back. The control group, which has no such counter, is not compared.
- An import's append advances the position only if it succeeds. A diverged replica that refused enough of them would be behind, and the others would be named.

**Tests.** `internal/node/diverged_replica_test.go`, `divergence_test.go`, `position_history_test.go` and `state_comparison_test.go`. Every simulation seed fails if a comparison finds a difference.
