# An abandoned write replaced its client's later one

**Found by** models that delayed one request in a proxy, on real processes.

**How it showed.** A client gave up a write, the proxy hid the close, and the client wrote the key again and got 200. The first request then replaced or deleted that write.

| Client | Why no stored retry refused it |
|---|---|
| mc, rclone, s5cmd, presigned URLs; an SDK whose retries all failed | There is none. |
| boto3 without credentials | The gateway dropped an attempt that had no signing time. |
| boto3's DeleteObjects | The retry got 200, with errors for the keys of a set without a quorum, which stored nothing. |

**Fix.** An attempt without a signature of its own has its arrival time. Every client write also passes `sdkattempt.History` when its leader proposes it, and so does a bucket change.
[Late writes](../../docs/internals/architecture.md#late-writes) has the rule.

| Option | Result |
|---|---|
| Refuse whatever is signed before the key's last write by that access key | A machine whose clock is 5 minutes behind another's is refused for 5 minutes, and a slow upload to a busy key for ever. Every second's boundary refuses some writes of a hot key. |
| Order the late write before the later one, and answer 200 | A skewed clock then loses acknowledged writes. |
| Store each client's last write in the catalog | A second database write for each PUT, and millions of rows to copy in a handoff. Not built. |
| Hold the 503 for a second, so that a retry is told from a burst | Abandoned attempts that are released one after another then look like retries. |
| **Refuse once, and admit the retry; keep the evidence in the leader's memory** | Chosen. |

`models/latewrite` runs the real rule on 17,664 schedules. It found one case that I had missed: a head that is delayed within one signing second.
It also shows for three of the [exceptions](../../docs/guarantees.md#requests-with-an-unknown-outcome) that the leader receives exactly the same values from a waiting client.
The exception for a write that waits in the cluster is a choice. At first every second counted, and `TestFailoverRefusesNoRequestThatFitsTheSlots` and the simulation's uploads after a power loss got 503 for hot keys.
Now only the time counts in which the gateway waits for the client, is paused, or is cut off from a working leader. The model that read this noticed that I had left out a pause after the arrival.

**Cost.** About 50 bytes in each write's request, 0.2 us at the leader, and up to 16 MiB for each set that a node leads. No log entry grows. A waiting write that its own client has overtaken by over a second gets one 503, after its whole upload.
A write that may be older than the leader's memory takes one read more. At first that was every write of a client whose clock is over 2 s from the leader's, and two seeds of the simulation got 503 for overwrites during a move.
A gateway now learns each client's clock, so it holds only for that client's first second at a node. The simulation does not skew the clock that a gateway uses for this; `TestClientWithAWrongClockOverwritesItsKeyUnderANewLeader` covers it.

**Tests.** `TestAbandonedWriteDoesNotUndoItsClientsLaterWrite`, `TestFirstAttemptWithoutASignatureOfItsOwnIsRefusedAfterItsRetry`, `TestAbandonedBucketChangeWithAHiddenCloseDoesNotFollowALaterOne`, and for the cost `TestWaitingWritersOfOneKeyNeedAtMostOneRetry`.
The copy in `TestSelfCopyKeepsConcurrentWrites` now comes from another address than the writes that overtake it.

Another model read the change and the changed tests. It found no loss. It noted that one client's slow tag changes of different versions of a key can refuse each other once, and that a split of a slot range copies its list of retries. Both stay.
