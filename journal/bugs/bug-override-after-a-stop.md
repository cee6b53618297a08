# Slots that returned to an overridden set gave wrong answers

**Found by** a model reading [the repetition of handoffs](bug-override-forgets-handoffs.md). Each row was reproduced in process.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A false 404 and an incomplete listing for versions in an intact set. A write was acknowledged in a slot that the reset can discard. | The set was restored from before a start and a stop, and served its slots at the old epoch, without sources. The alignment needs every set, so it can be late. | An overridden set refuses slots that it owns at an epoch below the map's. | `TestOverriddenSetServesNoSlotThatHasLeftAndReturned` |
| At format version 3, `Acquire` adopted outdated records. | Only the log entry of version 4 refuses. | The leader of an overridden set checks before it proposes. | `TestSetThatIsNoSourceDoesNotAdoptItsOutdatedRecords` |
| After a stop, a read failed although the former target had the body. | The owner's location wins, and its extent was freed after the move. | After two failures, a read asks for another set's body. | `TestReadUsesTheSourcesBodyIfTheOwnersIsMissing` |

**Cost.** Those slots get 503 until the alignment and, at version 3 with outdated records, until `cluster upgrade` (`TestSlotsThatReturnedBeforeAnOverrideAreAcquiredAfterTheUpgrade`).
The third fix needs version 4.
