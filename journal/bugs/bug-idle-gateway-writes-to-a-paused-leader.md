# An idle gateway's first write after a cold start got 503 if the leader was paused

**Found by** a model reviewing [the previous fix](bug-idle-gateway-cannot-resolve-a-write.md).

**Cause.** The gateway sent the write with a position from before the cold start, which the next leader could not resolve. Either its probe had timed out,
or it made none, because it had not connected to a restarted node yet.

**Fix.** From format version 4, a missing connection to the leader also makes the position stale, and no write is sent until a leader has reported a new one.
The gateway asks with an ordinary call. Requiring the probe to succeed was rejected by reading: it gives up after about 0.3 s, so a slow leader would get no writes.

**Cost.** One round trip before a write that opens a connection.

**Test.** `TestIdleGatewayWritesAfterAColdStartAlthoughTheLeaderPauses`.
