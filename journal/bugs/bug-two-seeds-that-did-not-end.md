# Two seeds that did not end

| Seed of `TestSeeds` | Symptom | Cause | Fix |
|---|---|---|---|
| 278, on 8bac2ad3 | The process timed out. | A hung drive held a replica's `Close`, and a second `Close` waited for the mutex of a `sync.Once`. Simulated time stops while a goroutine waits for a mutex. | `wait.OnceError` waits on a channel. |
| 217, on b5d289d8 | A set kept an unreferenced file. | Two replicas had restarted together. The one that did not lead at first got the leadership back 0.3 s after the scenario had released the quarantines, and began one of a week. | The scenario repeats the release once for each such new leader. |

The replay with the fix has the same log up to the second release, and then passes. So the second is a fault of the test: a quarantine only delays deletions, and ends by itself.

## Two mutations that no seed caught

`TestSettingsChanges` cuts nodes off from the control group so that they serve with old settings. Tunnels around the cut links kept them current, so 100 seeds caught neither
"unchecked settings revision" nor "set accepts a revoked key". The odd seeds now refuse tunnels, and seed 1 catches both.
