# `node check` waited for a rebuild that `scrub status` did not show

**Found by** a model testing rolling restarts on real processes.

**How it showed.** After one member of a 4+2 set died, `node check` refused the others for 2 to 5 minutes and referred to `scrub status`, which said only "1 drives offline".

**Cause.** The table showed only a set's first condition.

**Fix.** It shows all of them.

**Cost.** None.

**Test.** `TestScrubStatusShowsARebuildBesideOtherConditions` in `internal/cli`.

**The delay.** `node check` refused while any extent was queued for repair. Those that were open when the member died stay queued until compaction replaces them, four minutes later.
But once a repair has completed such an extent on every other member, its shards suffice, whatever the journals hold. The repair status now counts these extents, and the check
leaves them out if it counts each of the leader's offline members as lost itself. `TestNodeCheckApprovesASecondStopSoonAfterAMemberFails` stops the second node at the first approval and reads every object.
