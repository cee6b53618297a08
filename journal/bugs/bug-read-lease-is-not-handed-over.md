# A paused GET lost its lease in a move, or in a rolling restart

**Found by** a model testing tiers on real processes. The second case was a stated limit.

**How it showed.** A gateway paused for 25 s just after `decommission start`, and the version was deleted. The remote object was deleted after 4 s, and the response ended after 9 of 50 MB.
Likewise an extent was dropped once the voters with its lease had restarted or stopped in turn.

**Cause.** Only the gateway carried a lease to a key's new owner or to a restarted voter, and a new leader asked the others once, without waiting.

**Fix.** Whoever gains the right to delete fetches the leases: a voter when it starts, a leader until a majority has answered, and a set when it acquires slots.
Waiting 75 s after each handoff was rejected, because a new leader cannot tell when its set acquired a slot.

**Cost.** One call to each other voter at a start, and two to each voter of the source for each handoff. An inherited lease whose release goes only to the source delays a remote delete by up to 75 s.

**Tests.** `TestNewOwnerInheritsTheLeasesOnRemoteObjects`, `TestLeaseSurvivesTheRestartsOfAllVotersInTurn`.
