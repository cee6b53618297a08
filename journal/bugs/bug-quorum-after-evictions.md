# Fewer than m+1 voters acknowledge a write after evictions

**Raised by** a model [reviewing overrides](../override-gaps.md). **Ruled out.**

An evicted member is one of the set's m failures until it is replaced: its shards are gone too. With e evicted, the set must outlast m-e more. A set has at least 2m+1 members, so at least
2m+1-e vote, and their quorum is at least m-e+1. An acknowledged write therefore outlasts every further failure that the set's bodies outlast. A replacement copies the whole catalog before it votes.

Requiring m+1 would add no tolerated failure, and would stop a 3+2 set with two evictions whenever one voter is slow.

**Test.** `TestQuorumAfterEvictionsExceedsTheFailuresThatRemain` checks every layout up to 16 drives.
