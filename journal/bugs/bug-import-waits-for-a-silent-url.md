# One silent node among `--url` stopped an import from a healthy source

**Found by** a model importing from a distributed MinIO and from another cluster, with one node paused.

**Symptom.** The pass stalled, and `import start`, `compare` and `finish` were refused after 30 s.

**Cause.** Requests went to each URL in turn, whatever its state. Each one to the paused node held a connection for a minute.

**Fix.** With several URLs, requests go only to those that have answered in the last 3 s. The others are probed. [A 5xx is no answer](bug-import-prefers-a-proxy-without-a-backend.md). Cancelling slow requests was rejected: a tiered version or a listing can take long on a working node.

**Cost.** Up to one HeadBucket a second from each node to each idle URL. Requests that a node has when it falls silent still wait for their minute.

**Test.** `TestRequestsAvoidAURLUntilItAnswers`.
