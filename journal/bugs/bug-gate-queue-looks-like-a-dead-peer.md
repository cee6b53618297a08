# Connections that waited for a link's gate were closed as dead

**Found by** a model, in an experiment on 32 servers that lowered the links' budgets to 3% in turn.

**How it showed.** 781 background connections ended with "peer stopped responding". Each failed a batch, which discarded its copies, and the move advanced 1.1 GB in 200 s.

**Cause.** A connection that reads nothing for 5 s is dead. But a request and its keepalive pass four gates, and wait in each behind a whole piece of every other connection.
That budget is a tenth of the floor. By calculation, a gate at its floor on 250 Mbit/s needs 120 to 240 waiting connections for the same, which a node in many sets can have.

**Fix.** A connection that has waited half a second transfers 256 bytes, which its next piece pays for, and keeps its position in the queue.
We rejected a longer timeout, which any queue can exceed, and not counting the caller's own waits, which says nothing about the peer's.

**Test.** `TestConnectionsThatShareASlowLinkStayOpen`. On 16 processes with budgets of 1.5%, a move of 100 s logged 102 such failures before, and 1 after. Both runs shared a stall of the whole machine, in which clients timed out too.

**Not covered.** A [tunnel](../tunnels.md)'s relay still resets a connection whose receiver keeps its window closed. That needs a failed link and such a queue together.
