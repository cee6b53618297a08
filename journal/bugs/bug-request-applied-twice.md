# Ruled out: a request ID applied twice

**Found by:** a model reading the code. Applying an entry does not refuse an ID that was applied before, and the leader's filter of duplicates
has only 4,096 entries in memory.

**Why it cannot happen:** nothing sends one ID twice.

- `attemptKeyCall` draws a new ID for each attempt and sends it once, directly or through a relay. Only reads are repeated.
- `rpc` never sends a request again: a lost connection fails its calls. A relay forwards a request at most once. `ErrNotSent` is reported
  only for a request that was never queued, was queued on a connection whose dial failed, or was refused before its handler.
- Raft does not forward proposals. The leader proposes an ID again only after its entry reported missing source records, which has no effect.
- After an unknown outcome, the gateway has the ID cancelled in the log and looks its result up, before it sends the write under a new ID.

**Evidence:** a build in which any write's ID panics when it reaches any catalog a second time passed 72 simulated seeds, with over 60,000
writes under crashes, pauses, partitions and relays. Only the in-memory network of unit tests duplicates requests, and the filter exists for it.
A party that replays traffic between nodes without TLS is outside the fault model.
