# A bad or slow item held up other background work

**Found by** models that tested real processes. **Fixed, except for the three rows at the end.**

**The rule.** A bad or slow item holds up no other, and an error is charged to its real cause.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 10% refused events, up to 188 of 1,800 others waited over 90 s. With a tier down, 0 of 20 readable keys replicated in 90 s. | Each failed record delayed its whole runner by up to 10 s. | Failed records wait in a `retryQueue`, with a pacer of their own. A sender marks a `RecordError`, which delays nothing else. | `TestRefusedEventsOfABacklogHoldUpNoOther`, `TestMoreRefusedEventsThanTheRetriesHoldAreKeptAndHoldUpNoOther`, `TestEventsThatFailLikeAnOutageDelayANewOneByOneRetry`, `TestUnreadableVersionsHoldUpNoOtherKey` |
| By reading: a slow tier took all streams and buffers. | All bodies shared them. | Tiered bodies get half, and a slow read frees its batch's slot. | `TestSilentTierHoldsUpNoLocalBody` |
| The newer versions of a key never passed a lost one. | A message names the version below it. | A body that is proven damaged is sent as lost, after a resync record for it has been logged. | `TestDamagedVersionHoldsUpNoNewerOneAndStaysPending` |
| One version that the replica could not quarantine stopped a scan, with 1,000 of 5,000 keys not copied. | A range of keys failed as a whole. | The scan defers the key. Its stored progress stays before that key, so no format changes. | `TestUnreplicatedBodyThatAnAbsentNodeMayHaveHoldsUpNoOtherKey` |
| The scan never ended if only the old primary had Object Lock and a retention. | A bucket without Object Lock refuses the adoption. | The scan enables it, without a default retention. | `TestScanEnablesObjectLockForTheReplicasRetention` |
| The local copy that reorders a retained version was cancelled after 60 s, each time. | It ran inside the other site's request. | The route `reorder` runs it as a job, and the body no longer crosses the link in vain. | `TestSlowCopyOfAReorderedVersionOutlastsItsRequest` |
| A large body was pending at a handoff: 0 of 2 versions arrived after 154 s and 604 MiB. | Source and owner made each other's stream stale. | The stale one waits for the other. | `TestLargeBodyArrivesWhileSourceAndOwnerSendIt` |
| By reading: a body that took over 24 hours never arrived. | Its message had expired. | The receiver renews the read time while the fence has not passed it. | `TestBodyThatOutlastsTheAgeOfItsMessageArrivesUnlessItIsDeleted` |
| With one of two targets down, the healthy flow of a throttled run took 55 s instead of 35 s. | The demand counted a stalled target's work. | It is zero. | `TestSourceHasNoDemandForATargetThatIsDown` |
| A leader without the root key stalled its set's transitions, remote deletes, events and replication. | They need wrapped secrets. | `ReplaceLockedLeaders`. | `TestLeaderWithoutTheRootKeyHandsItsSetOver` |

The expected-failure test of the absent node was replaced. It expected `synchronized`, which would be wrong while a version awaits its quarantine, and now requires the other keys.
Another model read the changes of replication and that test. It found that the first job covered only bodies above 1 MiB, which is fixed.
A model then tested the fixes on real processes. After a forced promotion, the new primary kept such a record without its body, and nothing showed that the old one could read it again.
The scan now copies that body to the quarantine, which the status lists (`TestForcedPromotionQuarantinesACopyOfABodyThatWasNotSent`). It does not send the body back.
It also found two delays after a receiver had answered 150,000 events with 500 and recovered. The scan kept its long pause, so the last 14,000 waited over 200 s, and split batches stayed small.
Any delivery of an old record now ends that pause, and the batches grow again (`TestBacklogOfRefusedEventsIsDeliveredInFullBatchesOnceTheyAreAccepted`).

## Options

All were rejected on paper.

| Option | Why not |
|---|---|
| No delay after any failure | A target that is down would get its whole backlog again and again. |
| Charge a 503 or a timeout to the record while other requests succeed | An overloaded receiver looks the same, and has asked for the delay. |
| Skip a version whose tier is only down | When it arrives, the replica shows it as the latest until each newer body has been sent again. |
| A fresh position after a stream's body | It needs a signed trailer, and a body that fits the socket's buffer gets it too early. |
| Only the owner sends | A paused run would stop the replication of each sealed record. |
| `102 Processing` during a slow copy | Some proxies take it for the final response. |

**Cost.** A target that answers everything with 400 or 500 gets each new event at least once, and about 20 retries a second from each set. A stale stream can delay its key by twice its duration.
A scan that cannot replace the damaged bodies for 30 s compares the keys twice. A set keeps its new leader after the old one has got the root key.

## Open

| How it shows | Cause | Intended fix |
|---|---|---|
| A key's newer versions wait for the tier of an older one. | The replica can only append. | Let it add a body to a record in place. |
| Events behind many that get 503 or a timeout wait 10 s for each. | Each of those looks like an outage. | Probe with records from random positions of the backlog. |
| A lifecycle action on a moving key waits for the run's end. | Source and owner each select keys by their own records, in which nothing is due. | The owner scans the merged history. |

[Known issues](../../docs/known-issues.md#stalled-background-work) names their tests.
