# An overridden set sealed its outdated ownership

**Found by** a model testing random starts and stops around an override.

**How it showed.** Set 1 was restored from a copy that preceded some of its handoffs. A start or stop that took slots from it was accepted before `cluster recover 1`, or
within a second after it. Versions on an intact set then got 404 or 503 permanently, while `status` said healthy.

**Cause.** The seal preceded [the alignment](bug-override-forgets-handoffs.md). It gave the restored state, whose source list lacked the intact set, the highest epoch, so the alignment took that state for the truth.

**Fix.** Before the control leader seals slots of a set whose generation is above 1, it reads all slot tables. It withholds the seal while a reset of those slots is due, and after that reset,
when the alignment replaces the handoff. Both use the alignment's own predicates, so every withheld seal is one that the alignment resolves. No log entry or message changes.

Making commands wait for the alignment was rejected: it misses a handoff that was logged before the override.

**Cost.** Until the present leader has aligned a set's generation, that set seals only while every live set answers. A first version also waited after the alignment, and a model testing it showed that a diversion then made an intact set unavailable. At format version 3, a seal of outdated slots waits for `cluster upgrade`, which `status` asks for. The slots get 503 meanwhile.

The generation was that of the leader's last poll, which left [a gap](bug-seal-between-two-polls.md).

**Tests.** `TestStopBeforeAnOverrideSealsNoOutdatedOwnership`, `TestSlotsThatLeaveAnOverriddenSetAreHandedOffAfterTheUpgrade`, `TestAlignedSetDivertsWhileAnUnrelatedSetIsDown`, `TestUnalignedSetDoesNotDivertWhileAnotherSetIsDown`.
