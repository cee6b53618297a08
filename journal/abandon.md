# Abandoning a set or pool

## Problem

Two scripts on real processes showed it. A wiped pool that had never held a version blocked every later run and CreateBucket. A new pool that was lost just after `decommission start` left all 50 versions
on the intact old pool unreadable. A lost set can neither seal its slots nor say which sources it had, and every change of ownership waited for that. [The model](lost-set-model.md) gave two rules:
the sources fence the lost set's receipts, and the new owners' sources come from the sets' own reports.

## Decisions

| Question | Taken | Not taken |
|---|---|---|
| The set in the map | It leaves with its drives, and an `Abandonment` stays. Nodes detach the drives as after `pool remove`. | A flag on the set, which every loop over sets or drives would have to know. |
| Unfinished handoffs | All are dropped and derived again, as after an override of the control group. The fence refuses every older seal and acquisition, so the tables cannot change under that. | Repairing each kind: the lost set can be at either end, before or after the seal, and a late step can still arrive. |
| The run | It stops, and the operator starts it again. The report sums both runs. | Continuing it. Its plan, its totals and perhaps its only target are gone. |
| A decommission that has lost a target | It is cancelled, so the slots return to the set that holds their data. | Keeping the pool draining: there may be no other pool, or no room. |
| The hold | A setting, so it follows slots through handoffs without any change of theirs. The fence entry needs its revision. | A flag in each slot's state, which every seal, reset and rebuild would have to carry. |
| Other dead nodes | `--evict` in the same command. | `node evict` first: it needs the acknowledgement of the lost pool, which needs the eviction. |

## What the model lacks, found by reading

- **A late release.** An earlier owner drops an empty source, whose release is delayed. The source still reports the slots as sealed, the new owner lists it, and then the release arrives.
  Nothing would ever drop that source, and reads would fail once its pool is off. So each reported source seals again at the abandonment's epoch, which fences every step of an earlier walk.
- **Gaps.** A replica caches ranges of sequences that are deleted "for ever". With the lost tombstones, versions in such a range return, and replicas with different caches would apply an entry differently. The caches now end with each abandonment.
- **An evicted node never learns it.** It gets no further map. A whole pool that returns has its own quorums, perhaps that of the control group too, and its peers refuse it before it could meet their generation.
  A node that is refused as evicted now stops its catalogs.

## The control group

My first version told the operator to run `cluster recover control` first. The script then failed: in a cluster of two pools, the new one has four of five votes seconds after the start, and half of the nodes are no majority.
`--powered-off` would have worked, and revoked every admin key in the middle of a disaster. The majority and the revocation guard against survivors that have missed a change. An abandonment needs every surviving node and set anyway,
and an acknowledged revocation is in every set. So it overrides the group itself, unless a set has newer settings than all surviving nodes.

The first version also took 30 s, in two waits of 15 s for the lost set to become healthy.

## Waiting for elections that cannot happen

`pool abandon` took 54 s on real processes when the pool was lost while the control votes moved, and 47 s in a test of that. The command runs its checks twice, as a dry run and for real.

| Wait in each | Before | Now |
|---|---|---|
| For a control leader | 3 s | 3 s |
| For an election, if the survivors have a majority *in the map* | 10 s | only if they have one in a replica's own membership |
| For a control leader again, in the override's checks | 3 s | none |
| For the lost set, and once more after the override | 5 s | 1 s if all its nodes are evicted, since every other node confirms that those are off |

The test now takes under 10 s, and one without an override 2 s instead of 10.

`set abandon` did not override at all when the voters' *drives* were lost and their nodes ran. It now fences those voters too. If another set has restarted meanwhile, that one waits for the control group,
so its settings cannot be compared, and the refusal names `cluster recover`.

## Limits

- If no replica of the set survives, its lost versions are only counted from its last report, and located by slot.
- A cluster at format version 4 cannot abandon, and cannot upgrade while the pool is down.
- The sealed sources of an ownerless slot forget their stored SDK retries, as after an override.

## Two live null versions

A stress run with kills found an unversioned key that a DELETE did not remove after `pool abandon`. Its first version was on
a source, that version's tombstone was on the lost set, and a third version was on the new owner. The null index has one
entry for a key, so the first version was listed and served, and no request could name it. `set restore` and `cluster recover`
can lose a tombstone in the same way.

Settings kind 17 now records, for good, that one of the three has happened. From then on a lookup of the null version also reads
the key's newest 100 versions (512 KiB at most) from earlier ownership epochs, and a null write or delete removes every null version among them.

- Without the mark, every unversioned write during a move would need its source, also for a key that the owner has already overwritten. With the first mark they did, for good, and failed with 503 while a source was down.
  The mark now has the epoch of the last loss. A null version from a later epoch was written with that search, so it proves that the key has no orphan. The cost ends with the slot's next change of owner.
  Slot ranges in the mark would have narrowed it too, but never ended it.
- A repair pass was rejected: the two versions can be in different sets, and a later move brings them together.
- An override is marked by the control leader's next maintenance interval, and only in format 5. A DELETE before then can uncover the older version; a second DELETE removes it.
- The test covers an abandonment. For an override it checks only the mark, and the deletion of two tiered null versions is untested.

## A walk outlives its target

Three of 200 simulated seeds crashed a source's leader: its walk looked up the target in the newest map, from which the abandonment
had removed it, before `watchState` ended the walk. A walk now takes its sets' shapes from the map of its plan.
Any code that holds a set's ID across maps must expect `GetSet` to return nil.

## Naming the lost versions

| Surviving record | Used |
|---|---|
| A replica of the set. With 12+4, five lost nodes can end a set and leave five of its ten replicas. | `set lost --catalog` replays its log on a copy, and asks the cluster for each version. The command reads it, because its node is usually evicted. |
| An owner's revision of a version whose body was on the set | `set lost` and `object lost` scan the live sets for records without a body. That also names all that `accept-loss` has given up, with no index to maintain. |
| The archive on the set's drives | Not used. If it can be read, `set restore` loses less. |
| A source's record of what it has moved | There is none. Keeping the names until the target is safe would mean keeping them for good. |
