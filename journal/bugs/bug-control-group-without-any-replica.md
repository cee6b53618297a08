# The loss of m drives in each set destroyed the control group for good

**Found by** a model testing drive losses on real processes.

**How it showed.** Three 4+2 pools had two control votes each. With those six drives emptied, `cluster recover control` was refused, so no drive was ever adopted or rebuilt.

**Cause.** An override needed a running replica, although it takes the map and the settings from the nodes anyway.

**Fix.** If every voter is fenced or has proven to have no log, the command's node starts a generation with an empty log. The usual restoration follows, under the usual checks of an override.
No placement of the votes can avoid the case, because any drive may be among a set's m.

**Cost.** It needs the operator's command. The history, the run reports, the traffic counts and the progress of imports are lost.

**Test.** `TestControlGroupRecoversFromTheLossOfAllItsDrives`, which ends by retiring a pool.

Another model read the change, and found that a request which had timed out could still be carried out later. It is now withdrawn.
