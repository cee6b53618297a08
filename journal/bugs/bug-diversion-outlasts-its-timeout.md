# A write to a full set failed while another pool had room

**Found by** a model testing full pools, as an occasional 507 after a change of leader. A model then killed or paused each kind of leader around a refused PUT, in simulated time.

**How it showed.** With the control leader paused just after the refusal, half of the large PUTs failed. They got 503, because a streamed upload asks twice; a write that asks once keeps the 507.
The loss of either set's leader, which the first report suspected, failed no PUT in 16 tries.

**Cause.** A gateway waited 3 s for the diversion. An election and the new leader's polls of the silent node take longer.

**Fix.** It waits 10 s, like other calls to the control leader.

**Cost.** While the control group does not answer, a full set's refusal takes up to 10 s instead of 3, and twice that for a streamed body. Without a control quorum no set can divert its slots, so the 507 stays.

**Test.** `TestFullSetDivertsAWriteWhileTheControlLeaderIsReplaced`.
