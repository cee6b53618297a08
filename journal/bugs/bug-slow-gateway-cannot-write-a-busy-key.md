# A slow gateway could not write a busy key

**Found by** a model that read the code. It also showed in an [overload](bug-overload-causes-elections.md), as `ServiceUnavailable` with `request ID is expired or cancelled` after 10 s of retries.

**Cause.** A confirmed write [drops the unconfirmed ones](../late-writes.md) ahead of it after 250 ms. A gateway that was that much slower than the key's other writers lost every time.

**Fix.** If the confirmation of a dropped write still arrives, its gateway has twice that time for the next 10 s, up to 2 s. Only the time of a drop changes, on which no proof depends.
The request's own age would have needed no state, but parts and deletes of a version do not carry it.
The first version needed only a drop. Another model read it, and found that abandoned writes, or a gateway that cannot receive, would then block a key for 2 s each.

**Cost.** While a slow gateway writes a key, that key's other writes wait for its round trip. A gateway that fails just after a late confirmation blocks its keys once for up to 2 s, not 250 ms.
One whose round trip to the leader is over 2 s longer than the others' still loses.

**Tests.** `TestSlowGatewayWritesABusyKey` and `TestOnlyALateConfirmationLetsAGatewayBlockAKeyLonger`.
