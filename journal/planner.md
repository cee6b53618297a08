# Planner

The plan must end within a point of the capacity shares, move little, cut at aligned slots so that whole extents become free,
and divide new writes (slot counts) like stored bytes.

## Cuts

Whole groups of 1,024 slots are 1.56 points each, which is too coarse for three sets. Exact cuts split an extent group at
every boundary. Chosen: the most aligned boundary within a tolerance (0.2% of all data, or 3% of a set), with the error
carried to the next cut so that it does not add up over a pool.

A decommission first tries the nearest boundary between slot groups, within 0.9 points: see [read-by-position](read-by-position.md).

Cutting by bytes alone fails when one object dominates: the plan would hand over one slot, or all but one, and with them all
new writes. Slots heavier than twice the tolerance are therefore placed one by one, and the rest are cut proportionally.

Worst error of a pool after adding one and rebalancing, in points (`go test -v ./internal/clustermap`):

| Shape | Uniform | Log-normal | Hot keys | 2,000 objects | Ranges after a decommission too (uniform) |
|---|---|---|---|---|---|
| 3 sets | 0.10 | 0.11 | 0.17 | 0.23 | 5 |
| 5 pools of 4 sets | 0.11 | 0.21 | 0.11 | 0.10 | 46 |
| 5 pools of 25 sets | 0.03 | 0.04 | 0.04 | 0.00 | 318 |
| Mixed codes and drives | 0.06 | 0.15 | 0.20 | 0.15 | 8 |

Moved bytes equal the new pool's share, except with 125 sets and log-normal or sparse data: 7% more, to even out the old sets.

## Writes during the run

A plan is exact only at its start, and hot keys then grow their owners. Predicting write rates per slot would need history that
the sets do not keep. Instead, a finished walk is measured again, and the run is extended if a pool is more than 1.5 points off.
Two extensions at most, so a key that outgrows every plan cannot keep a run alive.

## Stopping a decommission

Planning the pool's share anew would need every set to answer, and could pick other slots than those whose data the pool still
holds. The pool's former assignments are kept in the map and restored instead. A later start first returns sealed slots to the
sets that hold their data: after a complete walk and a stop, a restart moves less than 5% of the data again.
