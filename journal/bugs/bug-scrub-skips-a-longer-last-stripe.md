# The scrub skipped frames that decoding needs

**Found by** a model reading the scrubber.

**How it showed.** A writer dies after it has synced a stripe whose end no record references. Repair keeps that stripe. A scrub passed with a corrupt frame
past the closed length, although the stripe's referenced bytes then had one parity shard less.

**Cause.** The scrub counted each shard's frames from the closed length, but the parity covers the whole stored stripe.

**Fix.** It checks each shard up to the length that its drive has recorded as synced, within the last stripe.

**Cost.** One more request for each shard, which reads a directory and a table that 4,096 extents share.

**Test.** `TestScrubChecksALastStripeThatExceedsTheClosedLength`.
