# 2m+2 voters, so that a set starts with m absent

## Problem

After a power loss, a rack with m of a set's 2m+1 voters did not boot, and the set stayed down until an override. That is inside the fault model.
The m+1 that return cannot start: a write may be on the m absent voters and on one that is present, whose disk may be an old copy.
No rule for the restart avoids that. A commit must be on m+2 voters, and to commit with m down, the group needs 2m+2. The control group needs the same, because sets wait for it.

## The poll of an even group

With n = 2m+2 and a quorum of m+2, a restarted replica needs m+1 others. That covers the quorums of its own membership, but not of one with a voter more or fewer. For an odd n it covers all three.

| Option | Verdict |
|---|---|
| Always poll m+2 others | Safe, and gains nothing. |
| Joint consensus, so that n never changes | Not built. It replaces the whole reconciliation, and a joint quorum needs its own poll. |
| Poll m+1 if every respondent has applied the membership | Unsafe: an absent voter that has the entry, but not its commit, still campaigns in the previous one. |
| Log the membership a second time, and poll m+1 once that is applied | Taken. A replica that has the second entry knows that the first is committed, and one that lacks it cannot win. |

The next membership is ruled out by the reports: whoever acts in it has had it logged by a quorum, and so by a respondent.
For the milliseconds between a change and its repetition, a power loss with m voters absent still needs an override.

## What the model found

`MembershipModel` calls `Decide`. Each of the three rules has a counterexample without it. It also found a loss that the released rules allow:
two voters A and B promote C; A commits with C before B learns that the promotion is committed; A is rolled back; and A and B start cold, because all voters that they know have answered.
A set of three passes through two voters when it replaces a lost replica. Two voters now also poll their learners while a change is logged.

My first counterexample was the model's own fault: its reports lacked the commit index, with which the product stops.

| Voters | States |
|---|---|
| 3, 2, 2 | 157,405 |
| 2, 3, 2, 2 | 314,949 |
| 3, 4, 4 (`-full`) | over 3 million |

The change from four to five voters was searched later; see [the cold start during a replacement](bugs/bug-cold-start-during-a-voter-replacement.md).

## Costs

- A 4+2 set has six catalogs in place of five, and 12+4 ten in place of nine. A commit waits for one more log.
- A set of exactly 2m+2 drives has no idle member to move a vote to. It needs none to survive m failures and a restart.
- Beyond the fault model, m+1 lost drives of a 4+2 set now always stop its catalog; before, half of such losses did. The override after it then finds every commit, because each was on m+2.
