# Above 100 nodes, `node check` missed a node that had just stopped

**Found by** a model that read how `status` polls the nodes. It was reproduced in process, with 102 nodes.

**How it showed.** One node of a 2+1 set crashed just after a poll. `node check` then passed a second node of that set.

**Cause.** A large cluster reuses a poll for 2 ms for each node. That suits `status`, which shows its age, but no verdict.

**Fix.** `node check`, `node evict`, `node replace` and `drive replace` use only a poll that began after the command. A leader of an earlier release still reuses one.

**Cost.** Each of those commands polls every node.

**Test.** `TestNodeCheckOfALargeClusterSeesAFailureSinceTheLastPoll` in `internal/control`.
