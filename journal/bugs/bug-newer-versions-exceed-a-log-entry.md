# Counting a moving key's newer versions exceeded a log entry

**Found by** a model testing lifecycle rules in a paused move, on real processes.

**How it shows.** With `NewerNoncurrentVersions` 60 and versions of 10,000 parts, each scan fails with "proposal exceeds 16 MiB". The versions expire after the run. Clients' requests work.

**Cause.** The owner checks the count when it applies the entry, which therefore carries the source's whole records.

**Fix.** In an entry above 1 MiB, the leader replaces each version that is only counted by an empty record. That needs no new entry format, and works at format version 4.
A source read that returns summaries would also spare the network, but would change the protocol between sets for a rare case.

**Test.** `TestMovingKeyWithLargeNewerVersionsExpires` was the expected failure.
