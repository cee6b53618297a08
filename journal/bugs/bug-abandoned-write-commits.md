# A resumed node applied writes that had been repeated elsewhere

**Found by** a model testing the proxy configurations with a paused node.

**Symptom.** Behind `deploy/proxy/nginx.conf`, a node paused for 62 s. A DELETE got 204, a later PUT 200, and then the key was gone.
A second model, checking histories, showed that a killed node is enough for nginx to execute a write twice.

**Cause.** After its timeout, nginx resent the DELETE to another node. The first copy waited in the paused node's socket, and the node applied
it when it resumed. A disconnect cancels a request, but only after 250 to 500 ms on the fast path, in a race on net/http's, and the
catalog client sent its call even with a cancelled context. An SDK's retry has the same effect as nginx's.

**Fix.**

- nginx sends only GET and HEAD to a second node. It has no setting for "only if nothing was sent".
- HAProxy gets `option abortonclose`. Without it, the node's connection stayed open after the client had given up.
- Before each attempt to send a write to a set's leader or a command to the control leader, the node polls the client's socket
  (`socket.CheckClient`), on both HTTP paths. If the client has closed it, nothing is sent.

A write can still take effect after its client's timeout if the node pauses between the poll and the send, if the call is already on its way,
or if the network loses the close. No server can exclude that, so the guarantee for an unknown outcome is unchanged.

**Cost.** One `poll` system call for each write. Behind nginx, a write that meets a stopped node gets 502, which SDKs retry.
A client that shuts down its sending side before the reply counts as disconnected.

**Tests.** `TestResumedNodeDropsTheWritesOfClosedConnections`, `TestProxySendsAWriteOnlyOnce`, `TestProxyPassesOnADisconnect`. [Late writes](../late-writes.md) later closed most of those gaps.
