# A delayed PUT commits after its client has left (open)

**Found by** a model reading the limit of the [fix for paused relays](bug-paused-relay-forwards-an-abandoned-write.md): a pause below 1.5 s can go unnoticed.

**How it shows.** On the simulated network, a PUT that is delayed for 1 s on its way to the leader commits although its client has given up. It does so with a relay and without one.

**Cause.** Only the gateway sees the disconnect. Its cancellation, which it sends only for relayed calls, can arrive after the request, or never if it dies.

**Why no complete fix exists.** The leader cannot tell this history from one in which the first client still waits and the later write is another client's.
A confirmation from the gateway can be delayed like the request. A write with `If-Match` or `If-None-Match` is decided at its commit, and replaces nothing that fails its condition.

**Considered, not built.** Both only narrow the window. A relay could poll its caller's socket before it forwards, which detects a killed gateway but not a cut-off one.
A shorter tick would detect shorter pauses, but makes a busy relay decline the calls around a failed link.

**Test.** `TestKnownIssueDelayedPutCommitsAfterItsClientHasLeft` is expected to fail.
