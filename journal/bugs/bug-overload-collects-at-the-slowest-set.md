# Open: an overload collects at the slowest set, and deposes its leaders

**Found by** a model, on 1,000 nodes (419b6bc3). In a move, 31,500 connections deleted versions for 25 s. They reached 81,000 a second with a p99 of 10 s, and `status` twice said that no leader of one set answered.

**It was no hang.** That set changed its leader three times in 10 s, and the last one then served 3,000 to 5,000 writes a second. All but three of the logged failures that name a set named it.

| Cause | Evidence | State |
|---|---|---|
| Clients without a pause end up waiting for the slowest set. Each gateway allows a set 32 calls whatever its rate, and 800 gateways make that 25,600. | Requests waited 3 to 5.8 s in the leader's start window, and few got `SlowDown`. | Fixed: a leader refuses what has waited 2 s (`TestLeaderRefusesAWriteThatHasWaitedLongForCPUTime`). Not run again at that size. |
| One apply call took up to 3.2 s, so the leader counted as stalled, and passed the same queue to its successor. | `replica is slow` and `stalled=true` on two leaders in turn. Their machines also lost 6 and 16 of 40 CPU seconds to their hosts. | Open. We suspect that the applier gets one time slice for each pass of the run queue, while the window keeps admitting. There is no profile. |
| Confirmations came late, so queued writes were dropped and sent again. | 10,500 of 25,500 in 10 s. They ended as `request ID is expired or cancelled`. | Open |

**Intended fix.** Admit key operations by the applier's backlog too, and let a leader whose applier makes progress stay.

**Test.** None yet for the open rows.
