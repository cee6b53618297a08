# Open: behind nginx, an abandoned PUT of several MB can still commit late

**Found by** a model trying to break the fix that drops the writes of closed connections.

**How it shows.** A node is paused. A client sends 4 MiB through nginx, times out after 3 s, and writes the key again elsewhere. The node resumes within nginx's 60 s and commits the first PUT, which becomes the
current version. Bodies up to 3 MiB, requests without a body, HAProxy and direct connections are not affected. A request that timed out may take effect later, so no promise about acknowledged writes is broken.

**Cause.** Inferred: with `proxy_request_buffering off`, nginx stops reading from the client while the node's socket is full. It later forwards the rest, and keeps its connection to the node open.

**Not fixed.** `proxy_request_buffering on` passed in one run. It spools every upload, authenticated or not, on the proxy's disk before the node sees its first byte, and has not been tried with large bodies or the real clients.

**Test.** `TestKnownIssueNginxHidesTheDisconnectOfAnAbandonedPut`, an expected failure.
