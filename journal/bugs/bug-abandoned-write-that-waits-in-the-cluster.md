# Open: an abandoned write that waits in the cluster replaces its client's later one

**Found by** the model that wrote [the refusal of overtaken writes](bug-abandoned-write-of-a-cut-off-gateway.md).

**How it shows.** A write A arrives in time at a healthy gateway, and waits for under 25 s: for a buffer, an election, a handoff, a source or the disks. Its client has a shorter timeout and gives it up,
and a proxy or partition hides the close. No numbered retry of A succeeds. The client writes B, which gets 200, and A then takes effect. With versioning, B remains as an older version.

## No rule closes it without a cost to waiting clients

Take two runs. In the first, the client has given A up before it sends B. In the second, A and B come from two threads of one program, and both wait. The proxy hides the close, so every node
receives the same bytes at the same times in both, and does the same. When B arrives, A is still waiting, and these are all the things that the cluster can do:

| Then | In the first run | In the second run |
|---|---|---|
| Apply B, and then A | **B is replaced.** This is today's choice. | Correct. |
| Apply B, and refuse A | Correct. | **A waiting client gets 503.** This was built first. Hot keys got 503 after an election or a power loss, and [PUTs on 80 machines](bug-streaming-put-is-refused-as-overtaken.md) without any fault. |
| Hold B until A has ended | Correct. | **B waits for up to 25 s,** also for a gateway that has died. And B's leader must know of A, so every write would announce itself before it waits: a round trip more, to a leader that may not exist yet. |
| Apply B, and answer A with 200 as if it had come first | Correct without versioning. | **Not linearizable** with versioning, because a listing between the two has shown B without A below it, or if B had a condition that A would have failed. |

Asking the client is the second row: a redirect or an error is all that reaches it through the proxy, and the proxy itself acknowledges a TCP probe or an interim response.

The last row would be correct for unconditional writes to a bucket without versioning. It was not built. The leader would acknowledge a body that it never stores, on the evidence of its memory,
and A's event would follow B's. A mistake there loses acknowledged writes of clients that have done nothing unusual, while this bug needs a hidden close and a timeout below the SDKs' shortest default of 30 s.

**Test.** `TestKnownIssueAbandonedPutThatWaitsInTheClusterFollowsALaterOne`, an expected failure.
