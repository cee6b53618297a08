# A remote object was deleted while a source's record named it

**Found by** a model that tested the disaster procedures on real processes. During a move, a rule took unmoved versions from tier WARM to COLD, and the target pool was abandoned. All ten versions of the intact pool got 403.
If the source had logged the intents, it then deleted the COLD objects too, despite the deletion hold.

**Cause.** The owner ran a pending delete on its own word. The model of a lost set counted such a version among the bodies that the abandoned set had taken with it, so it showed nothing.

**Fix.** A pending delete names its version. One read at the owner decides before each delete: it waits under a deletion hold and while a source's copy names the object, and is dropped if the live version names it.

| Not taken | Why |
|---|---|
| Waiting until the slot has no source | After a diversion that can be for ever. |
| Queueing the delete when the walk imports the record | The import precedes the removal, so the check is needed anyway. |

**Cost.** The tier keeps such an object until the move or the reclaimer reaches its record. Each set polls the waiting deletes, at 100 source reads a second for each tier.
Deletes that were queued before format version 6 name no version, and wait only for holds.

**Tests.** `TestRemoteObjectStaysWhileASourceNamesIt`, `TestDeletionHoldSuspendsRemoteDeletes`, and the rule `CheckSourcesBeforeRemoteDelete` in `models/lostset`.
`TestVersionsTransitionToASecondTierDuringDrain` expected the first tier to be empty during the drain, and now expects that after it.
