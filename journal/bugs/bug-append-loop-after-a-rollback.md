# A leader and a rolled-back follower repeated one append without a delay

**Found by** a model testing [a change of address](bug-slow-address-change.md).

**How it showed.** A node returned with an old drive, and simulated time stopped. Goroutine dumps showed only Raft loops and their connections running.

**Cause.** The follower had lost entries that it had acknowledged to this leader. Raft never probes below the acknowledged index, and answers each rejection of a probe with the same probe at once.
The next heartbeat makes the follower take a new ID, so with a real clock the loop would last one heartbeat interval. A simulated clock never reaches that heartbeat.

**Fix.** The leader drops a rejection at or below the follower's acknowledged index, as Raft itself does outside of probing. No message changes.

**Test.** `TestNodeWithAnOutdatedMapReclaimsItsAddressSoonAfterAFailedFetch` in `internal/node` never ends without the fix.
