# An abandoned write of a cut-off gateway replaced its client's later one

**Found by** a model that tested [the refusal of overtaken writes](bug-abandoned-write-with-a-hidden-close.md) on real processes.

**How it showed.** A gateway was partitioned for 6 s, and its client's close did not reach it. The client wrote the key again at another node.
A 4 MiB PUT, a CopyObject or a CompleteMultipartUpload then replaced that write. Small PUTs and deletes were refused.

**Cause.** Only the catalog client's search for a leader counted as being cut off. Those requests meet a partition earlier, while they store or read shards, or read their source or parts.

| Option | Result |
|---|---|
| Count every wait | The first rule. Writes of a hot key got 503 after a power loss with full journals, and after a wait of 1.24 s with one faulty node. The set did hold a later write of the same client, so asking for that changes nothing. |
| Measure the wait in each step | The next step that somebody adds has the same bug. |
| Answer 200, and order the write before the later one | A version's order is its position in the log. Not built. |
| **The transport records when its node is cut off, and any wait beyond 24 s counts** | Chosen. |

**Fix.** `Transport.GetOutageSince` adds the node's pauses and the periods in which over m members of a set, or most control voters, were silent. That never holds for a healthy gateway inside the fault model.
Each transmission of a key's write or a bucket change carries it. A gateway with an outage after the transmission resolves the request instead of confirming it, and sends it again.

**Cost.** One more pass over the connections in each 250 ms. No format changes. A write that takes over 25 s for any reason, such as a large copy, gets one 503 if its own client has written the key meanwhile.
So does one that takes over about 2.5 s while its gateway waits in vain for another set. A wait of up to 25 s at a healthy gateway remains an exception: its leader sees the same from a waiting client.

**Tests.** `TestWriteOfAnyKindOnACutOffGatewayDoesNotFollowItsClientsLaterOne` and `TestEveryWaitThatOutlastsAClientsDefaultTimeoutMakesAWriteLate`.
The first also failed for my first version, which lost up to 0.75 s between the monitor's ticks. The refusal to confirm has no test of its own.
That version also counted the silence of a pool that had lost power, and 5 of 60 seeds of `TestUploadsFollowAPowerLossWithFullJournals` got 503. A peer that returns as a new process no longer counts.

Another model read the first version. It found that the nodes of a retired pool counted, and that a write could be sent again without a bound while another set was down. Both are fixed.
