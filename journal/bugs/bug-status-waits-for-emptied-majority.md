# `status` advised waiting after a majority of catalogs was emptied

**Found by** a model testing overrides on real processes.

**How it showed.** Three SSDs of a 4+2 set were emptied while the other nodes kept running. `status` said "wait", although only the original SSDs or an override could help.

**Cause.** Only a restarted replica reported what it waited for.

**Fix.** A running replica without a leader reports it too, when fewer than a quorum of its voters answer with their state. It costs nothing: that poll existed.

**Test.** `TestRunningVotersDemandAnOverrideWhenAMajorityIsEmptied`.
