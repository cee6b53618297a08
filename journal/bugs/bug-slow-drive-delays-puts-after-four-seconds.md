# A slow drive delayed PUTs after the first four seconds

**Symptom.** `TestOneSlowDriveIsWrittenAround` failed in one of four runs of `make test`, on e0d0d902. Three PUTs, 4.0 to 5.6 s after the fault, took 700 to 800 ms in simulated time, against a limit of 500 ms. None failed.

**Cause.** Each node learned of a slow drive only when one of its own writes had stalled for 700 ms. A member that is no gateway writes stripes only for the bodies that the leader's
node forwards to it. In a trace, one such member marked the drive at 3.6 s, and the first node at 0.7 s. In the one failure that we reproduced, it never did: its late PUTs took 599 and 629 ms.
The suspects, b221de84 and 46eee1bd, have no part in it. Raising the test's allowance from 2 to 4 s, in d5b955f9, had only made this rarer.

**Fix** (3da2a920). A node that gives a drive up tells the set's other nodes, from format version 5. They avoid it for 10 s.
A review limited the reports, because their sender may be the faulty one: a node ignores one while it avoids another member, and none prolongs a penalty.

| | Before | After |
|---|---|---|
| Failures of the unchanged test: 70 runs each with 1, 2 and 8 processors | 1 of 210, with 1 processor | 0 of 210 |
| Start of the last PUT of 500 ms or more, with a follower's drive: median, 90th percentile and worst | 1.1, 1.9 and 3.1 s in 90 runs | 0.2, 0.2 and 0.21 s in 45 runs |

One failure in 210 could not show a change by itself. The second row does.

**Not done.** Nodes with a `catalog-dir` send no report. No packed body waits for their stripes, and a report would make a whole set read around a hard disk that is only busy.
Each of them still finds a stalled SSD by itself, and so does a gateway outside the set.

**Tests.** `TestOnlyOneMemberWaitsForASlowDrive` and `TestFalseReportsCostOneMemberForOnePenalty`.
