# Does `bucket usage` answer wrongly when it shows tiered versions as STANDARD after a stop?

**Seen by** a model testing tiers during moves.

**Result, by reading.** A version that transitions while its record is on a former owner is still counted there, in its former class. Its owner then has sources,
so the reply has `exact: false`, as for every other miscount during an unfinished move. The manual now names this case too.
