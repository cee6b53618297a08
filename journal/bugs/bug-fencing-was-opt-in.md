# Stale nodes acted on old settings and maps

**Found by** models that paused a node or cut off a pool, on real processes, and one that read which commands wait.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cut-off pool served a console session after its sign-out. `site remove` and `target remove` did not wait either. | A command waited for every set only if it said so. | Every command waits, unless `settings.NeedsEverySet` says why not. | `TestEveryCommandWaitsForASetThatIsCutOffUnlessItNeedNot` |
| A repeated `role remove` said "does not exist", and `key policy show` showed a Deny, while a set lacked the change. | Each list checked one kind of command, and only `key revoke` checked before a refusal. | Lists and refusals check every pending change of their subject's type. | the same |
| After an import, a stale node answered 404 or 400 for a version, and 204 for a DELETE that deleted nothing. | Only four fields of a bucket were fenced, and a gateway that decided again kept what it had parsed. | Every field and every kind of entry is fenced unless it is listed. The request starts again. A version ID is confirmed before its refusal. | `TestSetRefusesWhatWasDecidedBeforeAChangeOfAnyBucketField`, `TestGatewayThatHasMissedAnImportParsesVersionIDsAsACurrentOne` |
| A cut-off node called a new key revoked. Without a control leader, S3 answered it with 503 although a set's nodes had the key. | The node denied by its own settings, or asked only the leader. | It asks the leader and then any set, and answers 503 if neither settles it. | `TestNodeThatHasMissedANewKeyDoesNotDenyIt` |
| A cut-off draining pool took new versions after `decommission start` had returned. | Its leader refused writes while the map was pending, and no longer once it was active, although no seal was logged. | It compares the slot with the active map too, on arrival and at the proposal. A paused leader no longer depends on a timer for the pending map. | `TestSetTakesNoWriteOfASlotThatItsMapHasGivenAwayWithoutASeal`; none for the timer |

Refusing every request from an older revision would be simpler. But each bucket creation or sign-out would then make all nodes fetch the settings before any request.

**Cost.** More commands exit with 3 while a set is down. A wrong access key gets 503 in place of 401 from a node without a control leader, after up to 5 s. An invalid version ID takes a round trip to a quorum.
A node that has missed a change of a bucket or a tier repeats its first request. The new fences need format version 6.
An event from a node that has missed the bucket's first notification rule still lacks the client's address.

Another model read the change and the changed tests. It found that a second site's replica also chooses a key before it reads a body, and is not fenced by this change.
