# Behind nginx, an abandoned PUT of several MB replaced a later write

**Found by** a model trying to break the fix that drops the writes of closed connections.

**How it shows.** A node is paused. A client sends 4 MiB through nginx, times out after 3 s, and writes the key again elsewhere. The node resumes within nginx's 60 s and commits the first PUT, which becomes the
current version. Bodies up to 3 MiB, requests without a body, HAProxy and direct connections are not affected. This note used to say that no promise is broken, because a request that timed out may take effect later. But an SDK hides the timeout, and its caller sees two successes.

**Cause.** Inferred: with `proxy_request_buffering off`, nginx stops reading from the client while the node's socket is full. It later forwards the rest, and keeps its connection to the node open.

**Tried.** `proxy_request_buffering on` passed in one run, and causes two bugs that need no fault. Each was run once with and once without it, on three nodes:

| Request | Buffering off | Buffering on |
|---|---|---|
| A presigned PUT that starts before its URL expires, and ends after | 200 | 403, because the node sees the signature only after the last byte. By the same cause, any PUT that takes over 15 minutes would fail. |
| 300 MiB of a PUT without credentials | nothing stored | 311 MB on the proxy's disk |

A shorter `proxy_send_timeout` would protect only clients whose timeout is longer, as the default of 60 s does, and would end uploads that wait for a buffer or a restarting node.

**Fix.** [Stored retries](../sdk-retries.md) protect the clients that number their attempts. The others remain exposed, so the configuration for nginx is no longer shipped.

**Test.** `TestProxyPassesOnTheDisconnectOfAnAbandonedPut` is the test that failed with nginx, and now runs HAProxy.
