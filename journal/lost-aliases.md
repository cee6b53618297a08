# Versions that had lost their aliases

## Problem

After `pool abandon`, the independent check found listed versions that got 404 by their IDs. They were imported or replicated ones, which an alias record leads to.
A version and its alias move in different batches, so the loss of either end of a move can keep one and lose the other. A repair of the replica would also have stored such a version twice.

The first report named a lost source. A lost target does it too, because the walk can move aliases before large bodies. So does an owner's revision of a version that has not moved,
and a version that returns while the tombstone of its alias survives.

## Options

| Option | Verdict |
|---|---|
| An import always writes the alias, and a removal keeps an alias while its version is on the source | The walk has one pass, and would need a second. Every move would pay a lookup for each version. It misses revisions, deleted aliases and what has moved already. |
| After a loss, a lookup that misses reads the key's older versions ([patch](alias-search.patch)) | It stores nothing. But each new version at a replica is a miss, so the search must be bounded, and then it can still store a version twice. |
| **After each loss, every set scans its versions once, and adds the aliases that it lacks** | Chosen. It is complete, and costs nothing until a cluster's first loss. `lost_aliases.go` has the argument. |

## Costs and gaps

- Until its scan has ended, a set answers 503 where it would say that an ID does not exist. So a replica takes no new version meanwhile, and a source serves no alias. From format version 6, a new leader reads at most 65,536 versions again (`TestAliasScanResumesOnlyAfterTheSameLoss`).
- The scan passes no gate, which would prolong those 503s. It reads only buckets with external IDs. In one run on a loaded machine, 500,000 versions that lacked no alias took 0.9 s.
- After the first loss, the import of each such version takes two more lookups, for good.
- Before format version 6, an override is recorded only at the control leader's next maintenance interval. A 404 is possible until then.
- The tests on clusters cover abandonments. None restores or overrides a set with such versions in mid-move.
