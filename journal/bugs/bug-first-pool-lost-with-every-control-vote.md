# The first pool is lost while it has every control vote

Open. Test: `TestKnownIssueFirstPoolIsLostBeforeAnotherHasAControlVote`.

A simulated seed lost the first pool 1.1 seconds after the second was added. The control leader moves a vote to a new pool in its
maintenance loop, and the copy had not begun. An override needs one replica, so `pool abandon` is refused for good.
`TestAbandonedPool` now waits until a surviving pool has a vote.

Not tried: a start could wait until another pool votes, so that no version is outside a pool that has every vote.
Or an override could start an empty replica from the maps and settings that the nodes have cached.
