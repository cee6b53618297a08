# What a set does when its catalogs differ

**Problem.** The voters [compared their positions](bugs/bug-diverged-replica-goes-unnoticed.md), and only a minority that was ahead stepped aside. A majority that had diverged alike under
format version 3 went on answering, which an expected-failure test showed. So did any replica that won an election before its first comparison.

## The rule

| Option | Result |
|---|---|
| The lowest position wins | The other side may hold the only record of writes that it acknowledged as the leader. |
| Every start waits for all voters | A rolling upgrade always has one node down, and every power loss would need all of them. |
| Any difference stops the set, at every version | One flipped bit in one follower would be an outage, which it was not before. |
| **By the format of the set's log** | Chosen. Up to 3, all voters must match. At 4, a quorum must, and any difference stops the set. From 5, a quorum goes on without the one that differs. |

The format doubles as the record that the comparison has happened: a leader that serves nothing does not raise it. So there is no new stored state.

`cluster recover --keep NODE` ends every such wait. `node evict` does not, which I had expected: it is refused while the set cannot confirm its data. The other catalogs are
[kept](kept-replicas.md). They would be useless if the chosen one dropped the extents that only they refer to, so the set frees no space until the release. That reuses the flag for restored drives, because version 4 can store no new one.

A model's review found two ways around the operator. The removal of the differing voter, as for a damaged file, ended the dispute, and that catalog was then deleted, so the membership is now frozen meanwhile.
And `--keep` returned before the old quorum had heard of it, which could have served beside the chosen node.

My own tests, repeated, found two more. At version 4, a diverged quorum sometimes matched itself some milliseconds before the intact voter was comparable, and answered. So it now waits 2 s for the others.
And an empty replica of a young set replayed the log from its start, and so did not get the chosen state. A learner now always takes a snapshot.

## A position in the log, instead of the comparison

The plan was that the leader logs its position once a minute, so that the history of positions and the check for a shared log could go. I did not build it:

- Version 4 cannot log a new opcode, so both would stay for this release, beside a second detector.
- It detects later. A replica that diverges in a restart gets the preferred leadership within seconds, before the next entry. It then logs its own position, and the intact followers stop.
- Every idle set would write once a minute.

What went instead: the exemption for a majority, and the three integrity states with their hooks in the leadership. A replica that is not matched may lead; it just does nothing.

## What remains

- Voters that all diverged alike cannot be told from healthy ones. A voter that needs a snapshot before its first comparison counts as a copy of the leader.
- At version 4, a quorum that diverged alike answers while every intact voter is down, and so does a leader that still runs the previous release, which reports the difference as before.
  If the log reaches version 5 meanwhile, the intact voter is the one that stops. Its catalog is kept and reported.
