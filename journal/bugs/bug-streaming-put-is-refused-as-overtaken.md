# A PUT that was still streaming was refused as overtaken

**Found by** a model that ran `poolbench load --workload archive` on 80 machines, without any fault. Commit 86652148 does not have it.

**How it showed.** At about 3 GB/s, 40 or more of 400,000 PUTs got 503. They had 5.5 to 66 MB, took 1.5 to 7 s on busy links, and a smaller PUT of the same key and client had passed them.

**Cause.** [The refusal of overtaken writes](bug-abandoned-write-with-a-hidden-close.md) summed all waits for the body, and one second made a write late. Any upload that its link limits has those.

| Option | Why not |
|---|---|
| Count no wait for the body | A proxy that holds a body and hides the close would undo a later write again. |
| Count only the longest gap | A small body can trickle out of a buffer long after its client has left. |
| Excuse a stall if many bytes follow it | A proxy that spools a master to its disk delivers just as many. |
| Ask the kernel whether the client is there | A proxy answers for it. |
| **Count how far the body falls behind 16 KiB/s, from 2.5 s on** | Chosen. Three retransmissions of one segment take 1.4 s, and four 3 s. |

The waits for a body no longer count towards the 24 s either, so an upload can stream for hours. One read of a chunked body is limited to 256 KiB, because it lasts until its buffer is full.

**Cost.** A write's request has one more duration. **The promise is weaker.** An abandoned body that a proxy has buffered, and delivers slowly but steadily, now takes effect however long that takes. So does a write whose head is up to 3 s late, and whose body then stalls for under 2.5 s.
Its node sees the same from a waiting client. The model that read the change proposed counting every wait of a small body, but a busy link retransmits those too.
A waiting client still gets one 503 if its body stalls for 2.5 s, or the disks hold its last 7 MiB for 25 s, while it overwrites that key.

**Tests.** `TestLargePutsWhoseBodiesKeepArrivingAreNotRefused`, `TestOnlyABodyThatStallsOrTricklesMakesAWriteLate`. The independent check excuses a slow body only from 2 s on.

## Again, when the gateway had stopped reading

With that fix, 1 of 230,000 large PUTs on 80 machines still got the 503, while staging was full. The run's logs are gone, so both mechanisms that reading found were fixed.

| Cause | Fix |
|---|---|
| All of an upload's waits for the disks were summed, although it may wait 24 s for each 16 MiB. So any upload that the disks limit for 25 s was late. | A wait no longer counts once 7 MiB have followed it. A socket buffers less, so the sender was still there. |
| A sender whose window is closed doubles its timers. If the window update or a segment is lost, it stays silent for about as long again, which counted as a stall. This one was not observed. | That silence counts as a wait in the cluster, if at least 32 KiB have arrived. |

**Cost.** A proxy that has spooled a large body and hides the close looks the same, so the exception for a body that keeps arriving now covers slow disks as it did slow links. No format changes.

**Tests.** `TestLargePutThatWaitsForSlowDisksIsNotRefused`, `TestGatewayThatStopsReadingMakesAWriteLateOnlyIfItsClientMayHaveLeft`.
