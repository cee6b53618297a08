# The test of the remaining time failed once

`TestProgressAndETAFollowMixedSizesAcrossPauses` once saw an estimate that was 2.2 s off, where it allows 2 s. **Explained and fixed.**

The estimate covered only the walks. A decommission then moves the pool's last control vote and scans the pool. I ran the test's scenario 60 times for each variant, and timed that end in simulated seconds.
The error is the worst of a run, as a share of the test's limit.

| Variant | End | Error |
|---|---|---|
| As it was: the leader was on the draining pool in 60 of 60 runs | 0.2 to 1.3 | -0.80 to 0.20 |
| The leader's vote moves first, in `listKeptVoters` | 0.1 to 1.7 | **-1.10** to 0.20, which is the reported failure |
| A draining pool's leader hands over at the start | 0.2 to 0.9 | -0.95 to -0.18 |
| One second is added for the end | | -0.35 to 0.60 |

So the guess was half right. A change of leader lengthens the end, but the estimate was too low without one too. Moving the vote only passed the leadership to the pool's other voter.
The estimate of a decommission now includes one second for its end, and the leadership is left alone.
