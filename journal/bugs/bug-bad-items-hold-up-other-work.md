# Open: a bad or slow item holds up other background work

**Found by** models that tested real processes. The causes come from reading. No fix was tried.

| How it shows | Cause | Intended fix |
|---|---|---|
| With 10% refused events, up to 188 of 1,800 others waited over 90 s. With a tier down, 0 of 20 readable keys replicated in 90 s. Behind 100 versions that did not fit a replica, 0 of 10 deletes arrived in 120 s. | `recordResult` in `outbox/runner.go` delays the whole runner by up to 10 s for each failed record. | A delay for each record. Only an error of the target delays the runner. |
| The newer versions of a key wait behind one that the primary cannot read. | A message names the version below it, so `replication/key_transfer.go` sends them in order. | Send the record without its body, and the body later. |
| The scan never ends if only the old primary has Object Lock and a retention. | `adoptComplianceRetentions` is refused by a bucket without Object Lock. | Enable Object Lock at the replica with the first lock. |
| The local copy that reorders a retained version is cancelled after 60 s, each time. | `applyVersions` runs it inside the other site's request. | Run it as a job, like a quarantine. |
| A body over 1 MiB is pending at a handoff, and its key gets another version: 0 of 2 arrived after 154 s and 604 MiB. | Source and owner both stream it, and each one's probe makes the other's stream stale at the replica. | Only the owner sends, or the replica keeps the body of a stale message. |
| With one of two targets down, the healthy flow of a throttled run took 55 s instead of 35 s. | `updateDemand` in `migration/walk.go` counts a stalled target's remaining work. | Leave stalled targets out of the demand. |
| A leader without the root key stalls its set's transitions, remote deletes, events and replication. | They need wrapped secrets, and only the control leader resigns for lack of the key. | Hand the set to a voter that has the key. |
| A lifecycle action on a moving key waits for the run's end. | Source and owner each select keys by their own records, in which nothing is due. | The owner scans the merged history. |

**The rule to build.** A bad or slow item holds up no other, and an error is charged to its real cause. Test every background loop with 100 bad items first.

**Tests.** [Known issues](../../docs/known-issues.md#stalled-background-work) names them.
