# A fenced replica applied its group's log twice

**Found by:** a model testing overrides that lose no write. It saw wrong part ETags once and `NoSuchUpload` once, and suspected a lagging survivor.

**How it showed:** Fenced nodes returned after `cluster recover`. Once one of them led, acknowledged parts were missing, replaced parts were back and
version listings were wrong. In one run a replica stopped at a record that "references extent N, which is dropped".

**Wrong guess:** The survivor's lag. With four clusters on two cores the fault repeated, and in that run neither fenced replica logged
`restored a snapshot`. In three clean runs all 32 had.

**Cause:** A replica with an empty log and an empty state machine needs no snapshot from a leader whose log still starts at the first entry.
"Empty" meant an applied index of zero. A killed replica that has never flushed restarts with that index, and replays its log in the background.
If it discarded the log and met the leader before the first batch was applied, it skipped the snapshot, and applied the leader's whole log on
top of its own. So the group must be young enough never to have truncated its log. Every release has the defect.

**Fix:** A state machine counts as empty only if the applier has been given no entry either. That covers every reason to discard a log, and the control group.

**Cost:** None. The fix does not repair a replica that has already diverged. Its node's log has `replica takes a new ID` for an override,
and no later `restored a snapshot` for that group.

**Test:** `TestFencedReplicaThatStillReplaysItsLogAppliesNoCommandTwice` in `internal/replica`.
