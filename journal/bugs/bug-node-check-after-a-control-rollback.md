# `node check` passed while the control group was rolled back

**Found by** a model testing restored drives on real processes.

**How it showed.** `status` showed `control_rolled_back`, and the check passed for the nodes of every set that was not itself ahead of the control group.

**Cause.** It judged by the restored map, which may lack sets and moves of votes.

**Fix.** It fails for every node while `status` has that problem, and names it.

**Cost.** A rolling restart waits for the original drives or an override.

**Test.** `TestNodeCheckFailsWhileTheControlGroupIsRolledBack` in `internal/control`.
