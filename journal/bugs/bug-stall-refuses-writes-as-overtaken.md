# Open: a stall under saturating load refuses writes as overtaken

**Found by** a model, on 1,000 nodes (419b6bc3), without a fault. Loading 300 million versions at 560,000 a second gave 1,588 `ServiceUnavailable`, after stalls of 4 to 6 s.

**Cause.** A write that is delayed behind a later one of its key and client is [refused](bug-abandoned-write-with-a-hidden-close.md), since its client may have left. It has no effect, and SDKs repeat it. The stalls are the bug.
In the worst 40 s, one machine's replicas took 1 to 3 s for an apply call, and 31 leaders changed. The control group asked for 22 of those changes because a leader was slow, and one set changed three times.
We suspect that the comparison of leaders means little under saturating load, where the queue collects at [whichever set is slowest](bug-overload-collects-at-the-slowest-set.md). We have not tied a stall to one of those changes.

When traffic first reached all gateways, 542 more requests failed in 12 s, and one `pool add` was refused because some nodes did not acknowledge in 5 s.
Clients then also listed 780 pages a second, with 11,000 hedges: a smaller case of [the burst](bug-listings-overload-a-large-cluster.md).

**Intended fix.** Replace no leader as slow while the cluster is overloaded, and measure again.

**Test.** `TestKnownIssueSlowPutOfAWaitingClientIsRefusedAfterAFasterOne` shows the refusal. None shows the stalls.
