# A gateway kept calling a former leader through relays that declined

**Found by** a model reading the relay code.

**How it showed.** In a test, a gateway had no link to a set's leader, and its relays accepted only key operations, as those of c2996e1 do. After a change of leader,
its set operations, which include listings, failed after 10 s, although it could reach the new leader directly.

**Cause.** A relay's failure never started a search for the leader, so only a key operation corrected the hint.

**Fix.** It starts one, like any other failed call.

**Cost.** One shared probe when a relay fails or declines.

**Test.** `TestSetOperationFindsTheNewLeaderAlthoughRelaysDeclineIt`.
