# Anonymous cross-origin requests caused unbounded quorum reads

**Symptom.** 1,000 unsigned requests with an `Origin` header started 1,000 confirmations of the CORS rules.
While the control leader answers within 100 ms they share its fetch. Otherwise each one asks the sets by itself, for up to 5 s.

**Fix.** A node runs one confirmation at a time (`wait.SharedCall`). A request waits for one that begins after its arrival, so it never sees older rules than before.

| Option | Why not |
|---|---|
| Authenticate first | A preflight has no credentials, and a browser can read an error only if it has the CORS headers. |
| `singleflight`, or a cache | A request could use a read that began before a rule was removed. |
| Refuse above a limit | Anonymous requests could then lock out real browsers. |

**Test.** `TestAnonymousCrossOriginRequestsShareTheirQuorumReads`: at most 2 confirmations.
