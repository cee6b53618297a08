# An override gave a lost version's ID to other data

**Found by** a model reviewing overrides; reproduced in process.

**How it showed.** A write after an override got the ID of a version that the override had lost. A client that held the old ID would read or delete the new version.

**Cause.** An ID is the slot's epoch and the number of commands applied, and an override sets that number back.

**Fix.** From format version 4, the leader logs a skip of 2^34 positions, plus a random number below 2^36, and refuses key writes until it has. The random part separates two overrides from the same log; a clock
would fail when it is wrong. A rollback that only the drives' extent IDs reveal gets the skip too, though a write without a new extent can precede it.

**Cost.** One more entry. Requests that were in flight end with an unknown outcome. A set has positions for about 5,000 overrides.

**Limits.** At format version 3 no entry can move the position, so run `cluster upgrade` first. A [rollback that nothing notices](bug-short-rollback-reuses-version-ids.md) has a skip of its own.

**Test.** `TestOverridesAssignNoVersionIDTwice`.
