# The catalog's core: merged key operations, request IDs, counters, long histories

## One function per key operation

Problem: about a dozen operations (put, delete, tag, complete an upload, commit a transition...) must decide over the
merge of the owner and its sources. A separate "which source records do I need" step for each would repeat the
operation's logic, and the two would drift.

Chosen: an operation is one function over a `keyContext`. A read that no fetched page covers returns
`missingEvidence`. The leader dry-runs the function, fetches what it asks for, and proposes with the pages. Apply runs
the same function; if it needs more (the deciding record was tombstoned meanwhile), nothing is written and the loop
continues. Slots at rest, blind writes and operations on versions of the current epoch skip the dry run.
Cost: one or two extra local lookups for an operation that needs a source.

## Request IDs without a table

Problem: at-most-once needs each replica to remember request IDs. A map of 500,000 IDs is about 30 MB per replica, and
a key per request doubles the Pebble inserts.

Options on paper: (a) map plus a key per request; (b) ring buffer scanned on retries; (c) never resend an ID.
Chosen (c). After an unknown outcome the client sends `Resolve(id)`. The set logs a cancellation, so a delayed copy is
rejected, and then the leader looks the ID up in a journal with one sequential key per apply batch. The normal path
costs an append to a buffer and a lookup in a map that is nearly always empty. A failover costs one more round trip.
Resolve does not check ownership, which gives "resolve at the same set before going to a new owner" for free.

## Counters

Tallies per slot and live bytes per extent change with nearly every write. They are kept in memory; each batch writes
their new values under one sequential key, and a checkpoint every 2 MiB of that journal writes them in place. The extent
table itself stays in Pebble, so memory does not grow with the number of extents.

## Long histories

Versions sort newest first, so the latest is one seek, unless the newest N are deleted. Then the seek steps over N Pebble
tombstones, or N catalog tombstones, or N source records that the owner has tombstoned.

Options: (a) a stored per-key bound, maintained by deletes. Every delete by ID would need a second seek to learn whether
it is adjacent to the bound, and the bound would have to migrate. (b) Let the search remember what it stepped over.
Chosen (b): "no live version in (floor, top]" is true for ever, because sequences only grow and deletes are permanent,
so the cache needs no invalidation. A write that has sources carries the gaps in its proposal, in place of the dead
records. The bound is amortized: the first search on a new leader is linear, once.
`TestLatestVersionSearchSkipsBoundedNumberOfRecords` counts the steps.

## Finding a paused leader

A timer per call costs an allocation and timer-heap work at 100,000 calls/s. Each route has one watchdog instead: if no
reply arrives for 100 ms while calls are pending, it asks the voters who leads, and a new leader ends all pending calls.
