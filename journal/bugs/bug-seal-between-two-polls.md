# An override between two polls let a set seal its outdated ownership

**Found by** a model reading [the earlier fix](bug-overridden-set-seals-outdated-ownership.md); reproduced in process.

**How it showed.** A set's SSDs were restored, the set was overridden, and a decommission started, all within 5 s. Versions on an intact set got 503 permanently.

**Cause.** The control leader chose to seal by the generation of its last poll. The seal itself had no condition, and its client repeats it for 5 s, also across an override.

**Fix.** The request names the generation on which it was decided. The set's leader refuses it in any other, and while an override is not logged yet. The control leader then polls again.
The log entry is unchanged, so this works before `cluster upgrade`. A fresh summary before each seal would leave the retries open; it is only the fallback for a set's leader of the last release.

**Cost.** One more opcode for requests.

**Test.** `TestOverrideBetweenTwoPollsSealsNoOutdatedOwnership`, with the start before and after the override.

## Other handoffs that could not complete

A model found these by reading the same code.

| Cause | Effect | Fix and its cost | Test |
|---|---|---|---|
| A stop took slots from an unaligned set while a third set's catalog was down. | Their keys got 503 until that set returned. | The stop is refused, as a start already was. `migration pause` still works. | `TestStopIsRefusedWhileItsSealsWouldWaitForAnotherSet` |
| A target acquires a handoff after the alignment has read the tables and before it replaces that handoff. | The target would refuse the replacement permanently, which blocks every start and stop. | The alignment rebuilds the handoffs again. It also runs while a source refuses a seal. | `TestHandoffsAreRebuiltAgainIfTheTargetHasAcquiredAReplacedOne`, of the decision only |
| At format version 3, a diversion ignored that a reset was due. | Slots could go to a set that refuses them until `cluster upgrade`. | No set diverts until the upgrade that `status` asks for. A full set answers 507. | `TestNoSetDivertsWhileAnOverrideNeedsTheUpgrade`, which sets that state directly |
