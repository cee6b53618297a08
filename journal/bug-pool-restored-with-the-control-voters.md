# Open: a restored pool that holds the control votes confirms its own log

**Found by** a model testing the [fix for moves into a restored pool](bug-move-into-a-restored-pool.md), on real processes.

**How it shows.** All drives and SSDs of a decommission's target are restored from a copy that is 25 s old. `status` is healthy while 280 of 2,500 versions get 404, and the run moves more into the copy,
which the originals then lack. A copy with an expiration rule that was deleted since also deleted remote objects.

**Cause.** The control log is on the restored drives, so its mark is as old as the set. The mark also stands still while the control group is down, so a copy from that time passes too, and its originals are then refused; that case has no test of its own. An intact source keeps no mark of its target.

**Not tried yet.** A source could log its target's mark with each removal and send it with each import, so that a target which lacks it stops. Alternatively, a control leader
that finds a node with a newer view, without an override, could report `control_rolled_back` and confirm no log.

**Test.** `TestKnownIssuePoolThatIsRestoredWithTheControlVotersIsNotDetected`, an expected failure.
