# An absent node blocked the copy from the second site

**Found by** a model testing recovery with two sites, on real processes. The release has it too.

**How it showed.** A set was restored while one node stayed off, as the procedure allows. `replication compare` then failed with "its body may be intact".
The scans of `replication repair` and `promote --compare-later` never passed their first key, so the lost bodies stayed unreadable until the node returned or was evicted.

**Cause.** A site counted a listed body as damaged only if a read proved that. No read proves anything about an absent node's journal, and the error ended the request for the whole bucket.

**Fix.** An unavailable body also counts as damaged if its extent is one of those whose ends the drives lacked after a restore with absent members. Repair uses the same list.
A body that was sent again is in a newer extent, so a later outage does not make it damaged. As before, the replica drops a body only after the primary has read its own.
Because this is no proof, the replica now also requires that its own list of losses names the version. It had relied on its read alone.

**Cost.** The replica lists a page of losses twice in a scan, and reads one property for each unavailable body. A body that the absent node would have brought back is sent again.
`lost-bodies` carries `query` beside `versions`, which is new in format version 6.

A version that only the restored site has must go to the quarantine, and the absent node may have its only body. Quarantining it without that body would lose the body,
so its key waits for the node. The scan [continues with the other keys](bug-bad-items-hold-up-other-work.md).

**Review.** Another model read the change. It asked whether a primary of format version 5, which confirms nothing, can make the replica drop such a body.
It cannot: that path first copies the readable ranges to the quarantine, which fails on an unavailable range. That scan still waits for the node.

**Tests.** `TestLostBodyIsCopiedBackWhileANodeOfTheRestoredSetIsAbsent` failed first. `TestBodyThatAnAbsentNodeMayHaveIsKeptUnlessThePrimaryHasIt` and
`TestListedBodyThatWasSentAgainIsKeptWhileItsDrivesAreUnavailable` check the rule's limits.
