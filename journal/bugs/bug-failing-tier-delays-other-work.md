# A failing tier stopped the transitions to another, and expirations

**Found by** a model that tested tiering on real processes, and by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| While WARM failed, none of 200 local versions reached COLD in 120 s. | The executor and the upload limit belonged to the target, and were charged with the errors of the source. | Each pair of source and target has its own. `tier.SourceError` keeps a source's error from the target's probe and limit. | `TestFailingPreviousTierDelaysNoOtherTransition`, `TestFailedSourceIsNotChargedToTheTier` |
| 16 lost objects paused all transitions for an hour. A corrupt one was transferred again every minute. | An error of one body counted as the tier's. | It pauses nothing, and is retried at the next periodic scan. The source's last byte is requested before an intent is logged. | `TestLostObjectsDelayNoOtherTransitionFromTheirTier` |
| With its tier down, a version was still current 13 days after its expiration. | A transition precedes a marker, as in S3, without a limit. | The marker is added once the transition has failed, or its queue is paused or an hour behind. | `TestDelayedTransitionDoesNotPostponeAnExpiration` |
| In a suspended bucket, a null version was uploaded and then deleted. | Its expiration counted as a marker, but deletes it. | It counts as a delete. | `TestNullVersionThatAMarkerReplacesIsNotUploadedFirst` |

**Cost.** One request more for a transition between tiers. A set can run one queue's uploads for each source of a tier. A version that gets its marker first stays local, unless a rule moves noncurrent versions.
