# A paused relay forwarded a write over its client's later one

**Found by** a model reading the relay code. Another reproduced both cases.

| Case | Cause | Fix |
|---|---|---|
| The client gives up while the leader asks for relays. | The gateway cancelled an abandoned request ID only if its link to the leader had failed. | It does so whenever the call may have been relayed. |
| The gateway dies. | Nothing cancels the ID. | A relay whose monitor tick is 0.5 s late declines requests, until 2 s after that tick. Living gateways send them again. |

On real processes, a relay was stopped, its gateway killed with 16 PUTs pending, and the keys written again through another node.
When the relay resumed 3 s later, GET returned the first bodies. With the fix it returned the second ones.

**Limit.** A pause below 1.5 s can go unnoticed, and a relay still sends what it had accepted before its pause. A direct call that the network delays has the same effect,
and the guarantee for an unknown outcome allows it. Asking the gateway before each forwarding would narrow that, but doubles a relay's packets, and was not built.

**Cost.** One log entry for each abandoned write while relays are in use. No protocol changes.

**Tests.** `TestAbandonedWriteIsRefusedAfterARequestedRelayResumes`, `TestRelayDeclinesTheRequestsThatWaitedDuringItsPause`.
