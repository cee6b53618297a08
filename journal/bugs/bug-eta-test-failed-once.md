# The test of the remaining time failed once

`TestProgressAndETAFollowMixedSizesAcrossPauses` once saw an estimate that was 2.2 s off, where it allows 2 s. **Not explained.** 60 further runs passed, and the failed run's log was not kept.

A guess: a draining pool now gives up its last control vote when its walks have finished. If that vote is the leader's, the run ends one change of leader later than the estimate expects. The fix would be to move the leader's vote
first, in `listKeptVoters`. It was not tried.
