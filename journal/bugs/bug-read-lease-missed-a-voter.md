# A new leader could lack the lease of a GET that had begun

**Found by** a model that saw `TestReadKeepsItsExtentWhileItsGatewayIsSilent` fail once under load.

**How it showed.** The gateway paused just after the first byte, and the leader crashed. The next leader was willing to drop the deleted version's extent, which would cut the GET short.
With 200 ms of delay on the link to one follower, that happened in 8 of 8 runs.

**Cause.** The gateway waited for a majority of the voters. Leases are not in the log, so an election does not prefer a voter that has them.

**Fix.** It waits for every voter to reply or fail, for at most 250 ms after the majority.

**Cost.** A leased GET waits for the slowest voter. The first version allowed it a whole second, on the wrong guess that calls to a silent node soon fail at once.
The transport forgets such a failure, so each of 20 leases that were 10 s apart took that second.

**Limit.** A voter that is down or slower than 250 ms gets the lease only with a renewal. If it becomes leader while the gateway is silent, the GET can still end early. It never returns wrong bytes.

**Tests.** `TestEveryVoterHasTheLeaseBeforeTheFirstByte`; `TestSilentVoterDelaysALeaseBriefly` bounds the cost.
