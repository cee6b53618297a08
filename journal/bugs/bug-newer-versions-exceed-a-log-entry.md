# Counting a moving key's newer versions can exceed a log entry

**Found by** a model testing lifecycle rules in a paused move, on real processes. **Open;** no fix was tried.

**How it shows.** With `NewerNoncurrentVersions` 60 and versions of 10,000 parts, each scan fails with "proposal exceeds 16 MiB". The versions expire after the run. Clients' requests work.

**Cause,** by reading. The owner checks the count when it applies the entry, which therefore carries the source's whole records.

**Test.** `TestKnownIssueLargeNewerVersionsOfAMovingKeyDelayItsExpiration` is expected to fail.
