# Open: a burst of listings makes sets of a large cluster unavailable

**Found by** a model, on 1,000 nodes with five on each four-core machine (419b6bc3). In a move, 63,000 connections sent 76% PUTs, 22% GETs and 2% listings for 26 s, through 800 gateways.
About 27,000 requests a second succeeded, the other clients' p50 was 22 s, and `status` called ten sets unavailable and all nodes of three machines down. The audit was clean.

| A second, over all nodes | Before | In the burst |
|---|---|---|
| Rounds of listings | 21 | 700 |
| Pages hedged at a follower | 31 | 20,500 |
| Hedged reads of sources | 240 | 74,700 |
| Failed dials | 900 | 69,000 |
| Connections of a node | 380 | 1,260, and later 1,650 |
| TCP retransmissions | 110 | 15,600 |

| Cause | Evidence | State |
|---|---|---|
| A gateway asked the sets of a retired pool, which was switched off. It predicts a listing's sources from its last successful one. | 71 gateways had 950 failed dials a second each, and the others 2. The logs do not name the addresses, so the link to this code is inferred. | Fixed: `TestFirstRoundAsksNoSetOfARetiredPool`. Not run again at that size. |
| Every page costs a scan at each of 100 sets, so more nodes add no capacity for listings. | The audit reached 1,770 rounds a second. With 2% listings, 700 rounds allow 35,000 requests. | By design |
| Hedges have no budget. An overload makes a third of the sets late, so it adds scans and dials to followers. | The table. Followers waited 0.5 to 1 s for a scan's slot. | Open |
| A scan that has run is wasted when another set refuses its page, and so is the barrier of a refused one. | By reading | Open |
| The [start window](bug-overload-causes-elections.md) cannot bound the wait for the kernel. | The worst machine had 2 idle seconds in 64 busy ones, half of those in the kernel, and 14 stolen. Its nodes' goroutines waited 64 to 141 ms on average. | Open |

**Intended fix.** No hedge while a set has recently refused a page, and a budget of hedges for each gateway. A gateway should also limit its listings in progress after a refusal, since it can refuse one for a hundredth of the cost.

**Test.** None yet for the open rows. They need many sets and a model of CPU time.
