# `scrub start` during a tier scrub skipped the objects that it had passed

**Found by** a model testing a change of a tier's URL.

**How it showed.** The new store lacked 100 of 2,000 objects. After `scrub start`, the status showed all as checked, and `tier lost` named 33.

**Cause.** A running scrub counted a later request as covered.

**Fix.** Its last checkpoint starts another scrub instead. Restarting at once would let a daily request keep a scrub of weeks from ever reaching its end.

**Test.** `TestScrubRequestDuringAScrubChecksEveryVersionAgain`.

**The scrub of the drives** had the same fault, which a model found by reading: during a requested scrub, `scrub start` said "Started" and checked nothing behind the cursor.
From format version 6 its checkpoint has `IsRepeatDue`, and its end starts another scrub, which keeps the counts of corrupt and repaired shards. `TestScrubRequestDuringARequestedScrubChecksEveryExtentAgain`.
