# The oldest active format

## Problem

Commit f5cd6ea could be a member at format versions 2, 3 and 4. That took 78 comparisons with a version in 57 files, of which only 17 were
in state machines. The others kept old wire protocols and writers alive, such as a second way to copy an object onto itself and a
second check of stripe padding. Each new feature would have had to work beside three releases.

## Options

| Option | Verdict |
|---|---|
| Keep rolling upgrades from every release | The branches multiply, and three of the tests that covered them had never run: the Makefile's `-run` pattern missed their names. |
| Require a stop at each release in turn | An archive that skips releases needs old binaries. The readers must stay anyway, for records and extents. |
| Rolling from the last release, stop and start from the others | Chosen. Only apply code and readers know old versions. |

## How the raise works

Format 1 was raised by reading it as 2. That does not carry over to the logs: an entry of version 3 must apply as it did, and a
replica that has applied it under 3 must equal one that applies it after the upgrade. So a log is still raised by an entry, and
there is an interval in which new code runs on a log that is below 4.

- **Sets** refuse every request in that interval, in one place. The alternative was to keep each comparison with the log's version, which is
  most of what was to be deleted. A new set passes through the same interval, because its log must start at 2 for f5cd6ea's replicas. Every test
  therefore exercises it.
- **The control group** keeps working. Its entries have the same fields in every version, and only statistics of runs apply differently.
  The first idea was to raise it first in each term. That takes a new epoch before any set has answered, which would hide a rollback of the control
  group by exactly one epoch. A model's review added that it should also wait for open handoffs.
- **A node's drives** are raised before any service starts, by storing the same map with version 4. Waiting for the control group's map would leave
  a time in which the node writes what c9eed71 does not know, and c9eed71 still starts.

A node asks its peers for their *maps*, not their builds. A node of f5cd6ea that has missed the activation of version 4 must be upgradable beside
peers of f5cd6ea that have not.

## Wrong guesses

- The control state first had one `GetFormatVersion`, the logged one. In the interval, the leader would then have skipped its recheck of a tier's new URL.
  There are now two functions, and only apply code and the entry's header use the logged one.
- The stop-and-start test first left one node of each pool stopped. A set of 2+1 waits for all its voters after a cold start, so nothing was raised.
- Most tests of `extent` ran at format 2 without saying so, because their map had no version. One depended on that.
- `Operation.IsUnconfirmed` still stores its state as a sentence. f5cd6ea reads and writes that sentence at format 4, so it can go only with that version.
