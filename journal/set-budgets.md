# A budget for each set that requests wait for

## Problem

A client's share is 1,536 request slots, and a request to a set without a quorum waits for 10 s or more. So 150 such requests a second took them all, and the node answered `SlowDown` for healthy sets.
An owner likewise retried a failed source for 10 s, and its gateways took those pending calls for a queue at the owner.

## Decision

A request that waits for a stalled set exchanges its slot for a wait slot in that set's share of a second budget of the same size.

- A route is stalled when a probe finds no leader, or its calls get no reply for 0.3 to 0.7 s. A wrong verdict only moves requests between two budgets.
- The catalog client finds the request through its context, and names the set: the owner, a source, or one set of a listing.
- An upload waits for its set's members, where the catalog client does not see it. It checks its owner before it takes buffers, and every 250 ms afterwards.
- An owner makes one attempt at a source, and then returns an error that names it. The gateway retries, at most 1 s apart. The error also matches `ErrUnavailable`, which the last release retries.
- Nothing refuses a write that has been sent, the lookup of its outcome, or a request that holds buffers. Those move if there is room.

| Rejected (reasoned, not measured) | Why |
|---|---|
| A fixed part of the slots for each set | A healthy cluster with one set, or with a busy one, could not use the rest. |
| The set as a part of each share's key, in the one budget | A failed set would still take 3/4 of the slots, and each further one 3/4 of the rest. |
| A small limit as soon as a set is silent | It fails requests in every ordinary failover. |
| A timeout for an owner's source read | A large page from a slow, healthy source would never arrive. An owner's read is given up only if its replicas answer no probe either. |

## Measurement

Six processes in two pools, on a loaded machine, one run each. One node got 3,500 GETs for the failed pool's keys within 9 s, and one client read the other keys through it.

| Release | Failure | Healthy GETs that failed | Slowest |
|---|---|---|---|
| f5cd6ea | the owner's pool is killed | 6 of 34 | 1.03 s |
| this change | the same | 0 of 79 | 0.06 s |
| this change | a decommission's source is paused | 0 of 79 | 0.31 s |

## What failed

- A probe ends 30 ms after a majority has replied, and refusals count. Taking the other nodes for silent made a source's last replica, 200 ms away, unreadable. Each node now gets the whole second. `TestSourceWithOneDistantReplicaAndNoLeaderIsRead` found that.
- Listings first gave up silent replicas too. A model's review noted that a probe can queue behind a large page on a slow link, and `TestListingDoesNotMissAVersionThatMovesBetweenItsReads` failed. Only key operations do so now.
- Uploads of up to 64 KiB were first left to the catalog client. But those above 4 KiB go to a member first, and kept their slots.
- Uploads to a stalled set first took their buffers from that set's share. They still filled the buffers of package `objects`, which delayed healthy uploads by 2 s. They now wait before they take any.

## Cost

- While a set is down, a node can hold twice as many requests: up to 128 MiB more.
- A request whose source is down fails after 10 s. The owner's and the gateway's retries used to add up to about 20 s. It can also end up to 2 s later than its source returns.
- Uploads that were in progress when their set failed keep their buffers until they time out, though in that set's share. Listings keep theirs in their client's share.
- A set whose catalog answers, while its drives do not, is not stalled.
- A burst can still take a key's slots before they are exchanged. With a pool paused, one gateway got 9,000 PUTs for it in three bursts, and 3,431 for other sets from the same key. One of those got 503 after 1 s, during the first burst; the cause is presumed.
