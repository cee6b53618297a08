# The console's limits kept operators out, or kept a signed-out token valid

**Found by** a model reading the manual's caveats.

**How it showed.** 32 unfinished anonymous sign-ins made a node refuse all others. After 32 sign-outs of one key in 12 hours, a signed-out token stayed valid.

**Cause.** Both limits protected a resource by refusing everybody: the node's connections, and the size of the settings.

**Fix.** A connection counts as idle while a sign-in's body is read, so the listener evicts it like one with an incomplete head. That replaces [the limit](bug-sign-ins-take-all-connections.md).
From format version 6, a sign-out past the limit ends all sessions of its key with one entry. A session's ID has the revision of its sign-in, so no clock is involved. In a full history of operations, sign-outs are dropped first.

**Cost.** The 33rd sign-out also signs out the other users of that key.

**Test.** `TestUnfinishedSignInsBlockNoOtherClient`, which replaces `TestUnfinishedSignInsHoldFewConnections`; `TestSignOutBeyondTheLimitEndsAllSessionsOfItsKey`; `TestSignOutsDisplaceNoOtherCommandFromFormatVersion6`.

**Read by** another model, which found the replay of old logs unchanged and the new sign-in test as strict.
