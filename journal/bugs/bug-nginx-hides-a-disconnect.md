# Open: behind nginx, an abandoned PUT of several MB can still commit late

**Found by** a model trying to break the fix that drops the writes of closed connections.

**How it shows.** A node is paused. A client sends 4 MiB through nginx, times out after 3 s, and writes the key again elsewhere. The node resumes within nginx's 60 s and commits the first PUT, which becomes the
current version. Bodies up to 3 MiB, requests without a body, HAProxy and direct connections are not affected. A request that timed out may take effect later, so no promise about acknowledged writes is broken.

**Cause.** Inferred: with `proxy_request_buffering off`, nginx stops reading from the client while the node's socket is full. It later forwards the rest, and keeps its connection to the node open.

**Tried.** `proxy_request_buffering on` passed in one run, and causes two bugs that need no fault. Each was run once with and once without it, on three nodes:

| Request | Buffering off | Buffering on |
|---|---|---|
| A presigned PUT that starts before its URL expires, and ends after | 200 | 403, because the node sees the signature only after the last byte. By the same cause, any PUT that takes over 15 minutes would fail. |
| 300 MiB of a PUT without credentials | nothing stored | 311 MB on the proxy's disk |

A shorter `proxy_send_timeout` would protect only clients whose timeout is longer, as the default of 60 s does, and would end uploads that wait for a buffer or a restarting node.

**Test.** `TestKnownIssueNginxHidesTheDisconnectOfAnAbandonedPut`, an expected failure.
