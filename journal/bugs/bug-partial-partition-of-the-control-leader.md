# A failed link of the control leader cut a node off from all commands

**Found by** the models that found the [same fault of a set's leader](bug-partial-partition-of-a-leader.md).

**Symptom.** Commands and bucket changes through the other node failed, and no run could start or stop. `status` called that node down, and a set that it led unavailable, although the set served.
After a restart, its replicas were never compared with the control group's mark, so a set that it led moved nothing.

**Cause.** Control calls went to an address, and only directly.

**Fix.** After an unanswered call, the transport probes that address directly for 1 s, and then through up to seven other nodes. While only a relay reaches it, the relay forwards the leader's polls,
the node's calls to the leader, and the calls to a set's repair worker.

| Property | Why it holds |
|---|---|
| A command runs once | A relay sends a request once, and a retry has the same operation ID. |
| A paused relay cannot deliver a command after its retry was refused | The request has a timestamp of its target, which expires after 2 s. The retry waits that long. |
| Every node acknowledges a start or stop | The reply is the node's own. |
| An evicted node is refused | The target checks the caller's hello, which the request includes. |
| Clones are detected | Control calls name an address and an incarnation, as before. Connections to node IDs, and so votes, are not forwarded. |

A relayed node gets no entries of the control log. As when it counted as down, its vote moves after 30 s, and neither `node check` nor an eviction relies on it.

**Rejected.** The catalog's relays hide the caller and pass no cancellation. A tunnel for whole connections would let a clone vote across a partition.

**A mistake on the way.** With a single direct probe, a node that had just started counted as relayed for a second, because a refused dial is remembered for 50 ms. `node replace` was then refused
in about 1 of 8 new clusters while `status` was healthy. The probe is now repeated, and `status` shows a relayed node at once.

**Cost.** For about 12 s after the link fails, requests through that node can still get 503. A forwarded call takes a second round trip. A node that calls a dead one sends up to six more probes every 2 s.

**Tests.** `internal/node/control_link_test.go` and `internal/rpc/forwarding_test.go`.
