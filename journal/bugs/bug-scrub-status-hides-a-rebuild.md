# `node check` waited for a rebuild that `scrub status` did not show

**Found by** a model testing rolling restarts on real processes.

**How it showed.** After one member of a 4+2 set died, `node check` refused the others for 2 to 5 minutes and referred to `scrub status`, which said only "1 drives offline".

**Cause.** The table showed only a set's first condition.

**Fix.** It shows all of them.

**Cost.** None.

**Test.** `TestScrubStatusShowsARebuildBesideOtherConditions` in `internal/cli`.

**Open: the delay.** `node check` refuses while any extent is queued for repair, even one that may lack only the offline member's shard. The repair status does not tell that from an extent whose tail has too few copies in the journals,
so relaxing the check could approve a stop that makes versions unreadable. That was not attempted. `TestKnownIssueNodeCheckRefusesForMinutesAfterAMemberFails` in `internal/control` shows the delay.
