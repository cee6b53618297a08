# A journal could mix the pieces of two extents with one ID

**Found by** a model reviewing rollbacks. The reuse of the ID was reproduced in process; the mixing follows from the code.

**Cause.** A new leader asks all but m drives for their highest extent ID. If every voter was rolled back within the commit marks' lag, one of the other m can hold an unacknowledged
piece under an ID that the catalog assigns again. A journal refuses only pieces that contradict its own, so a reader or a repair could take the old piece for the new extent's.

**Fix.** From format version 4, a replica skips 2^14 IDs when it first leads after a cold start, before it opens an extent. Waiting for every drive would stop uploads while one is down.

**Cost.** One entry, and four empty pages of an inventory, each time.

**Limits.** The entry needs `cluster upgrade`. Two rollbacks to the same copy skip to the same ID, and then rest on the drives' answers again.

**Test.** `TestColdStartReusesNoExtentIDThatTheDrivesDoNotReport`.
