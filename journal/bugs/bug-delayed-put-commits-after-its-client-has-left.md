# A delayed PUT replaced its client's later write

**Found by** a model reading the limit of the [fix for paused relays](bug-paused-relay-forwards-an-abandoned-write.md): a pause below 1.5 s can go unnoticed.

**How it showed.** On the simulated network, a PUT that was delayed for 1 s on its way to the leader committed although its client had given up. It did so with a relay and without one.

**Cause.** Only the gateway sees the disconnect. Its cancellation, which it sent only for relayed calls, can arrive after the request, or never if it dies.

**A wrong argument.** This note used to say that no complete fix exists, because a confirmation from the gateway can be delayed like the request.
That is harmless if the confirmation holds only while no other write of the key overtakes it. Its test demanded that an abandoned PUT never commits,
which is indeed impossible, and which no client needs.

**Fix.** [Late writes](../late-writes.md).

**Tests.** `TestDelayedPutDoesNotReplaceItsClientsLaterWrite`, `TestAbandonedWriteOfAnyKindDoesNotFollowALaterWrite`.
