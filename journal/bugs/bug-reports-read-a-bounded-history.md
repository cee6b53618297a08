# Reports forgot losses, and miscounted moves

**Found by** models that ran moves on real processes, and one that used the console. The rows on 32 and 500 runs come from looking for the same mistake.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 558 of 1,500 versions lost, the account balanced again after 2,000 commands. A pending revocation was displaced in the same way. | Both were read from the last 2,000 operations. | The history keeps such records beyond its limit. | `TestLaterCommandsDisplaceNoOverrideAndNoPendingChange` |
| A loss that only a later run shows was forgotten after 32 runs, and a pool's first runs after 500. | Their inputs were dropped. | The result is stored when the intervals go. A pool's runs stay together. | `TestLaterRunsHideNoLossAndNoRunOfAPool` |
| A start that raced a stop left 8,852 of 12,000 versions as moved. | The stop logged the last reports after it had released the map. | A start first logs each source's last report on a stopped run. | `TestStartThatFollowsAStopAtOnceLosesNoMoveFromTheReport` |
| After `set restore`, an intact run did not balance. | Every new generation counted as an override. | The leader reads the restore's report. Only a truncated archive counts, or counts that show a loss. | `TestRestoreDuringAMoveLeavesItsAccountBalanced` |
| A version given up by `accept-loss` was "moved and verified", and `status` had no line for it. | The source could not tell its receipt from that of a transition. | The receipt says so, and the source counts it apart. | `TestAcceptLossLetsALockedVersionMoveWithoutItsBody` |
| The parts of a completed upload were "deleted by clients". | A completion leaves tombstones. | Parts have a row of their own. | `TestPartsOfACompletedUploadAreNotReportedAsDeleted` |

Subtracting the accepted losses in the control group needs no new receipt, but is wrong if a client deletes the lost version before it moves.

**Cost.** All but the third and fourth fix need format version 6. Pending changes and a pool's runs now grow with the operators' commands. A start after a stop is refused while a source has not applied that stop.
Every voter reads the records of a removal that has a lost body or a deleted part.

**Not changed.** With several target sets, a stop and a start can move a version from one target to another. The report counts both moves, and balances them with a positive net change between runs.
