# Sets assigned the same version IDs

**Found by** a model testing imports on real processes. The manual had listed it as a limit.

**How it showed.** With two sets, 324 of 400 versions shared their ID with another key's. A DELETE with the wrong one of two keys destroyed that key's only version.

**Cause.** An ID encodes the slot's ownership epoch and the set's log position. The sets of a pool get their slots in one epoch, and all count from zero.

**Fix.** The entry that raises a log to format 6 adds an offset to its position: the set's ID with its bits reversed, spread over 2^47. It is recorded like any
other skip, so a restore to a state before it still refuses the lost receipts. It does not count as the random skip of a cold start, because a copy adds the same amount.
Each of the first 128 sets has 2^40 positions before it reaches another's offset: 35 years at 1,000 writes a second, or about 20 overrides.
After that its positions are at a random distance from the other set's, and a collision is possible, but needs an equal epoch and an overlap of the used ranges.

| Rejected | Why |
|---|---|
| The key's hash in the ID's checksum | Old IDs must stay, so every reply, event and listing would need a flag for the form. |
| The set's ID in the high bits of the sequence | Imports and replicas use those bits to tell their IDs from the source's. |
| An offset that only sequences get | Receipts, intents and listings compare sequences with log positions. |

**Cost.** A position takes 7 bytes instead of 3 to 5 in messages and log entries. The requests in flight at `cluster upgrade` expire once, and their gateways repeat them.
One whose reply is lost in that moment gets 503 instead of being resolved. Another model read the change before it merged, and pointed that out.

**Tests.** `TestSetsAssignDistinctVersionIDs` and `TestUpgradeKeepsVersionIDsAndMakesNewOnesDistinct` failed first. `TestOffsetOfASetIsAddedOnceAndReplacesNoRandomSkip` was written afterwards, and has a mutation.
