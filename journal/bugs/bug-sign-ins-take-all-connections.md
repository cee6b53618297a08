# Unfinished console sign-ins could take all of a node's connections

**Found by** a model testing limits.

**How it showed.** 1,000 connections each sent one byte of a sign-in's body to a node with a limit of 768. A signed GET got no answer in 30 s.

**Cause.** A connection whose handler reads a body counts as active, and is never evicted. Upload forms had a limit for that, and sign-ins had none.

**Fix.** At most 32 sign-ins are in progress, each for 10 s. Further ones get 503, so such a client can still keep operators from signing in at that node.

**Test.** `TestUnfinishedSignInsHoldFewConnections`.
