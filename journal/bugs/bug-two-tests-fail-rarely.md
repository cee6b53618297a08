# Two tests that fail rarely

A full test run found both, after the same code had passed another.

| Test | How it showed | Cause | State |
|---|---|---|---|
| `TestChaosPartitionsAClusterAndAuditsIt` | `poolbench chaos` waited for a decommission that it had never started. | `completeMove` took any running move for its own. A rebalance had started as the partition ended, so we infer that it saw that one. We did not find why `finishMoves` had not waited for it; a stale `pool list` is possible. | `completeMove` now waits for the other move first. No test forces that order. |
| `TestWriterKeepsItsSyncedPrefixWhenADriveFails` | A streamed body on 4+1 failed with "too few drives are available" after one node had lost its power. | Not traced. The write fails, so nothing acknowledged is lost. | **Open.** It failed 8 of 400 runs, and 5 of 400 on commit 822da7b7. |
