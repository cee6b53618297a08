# Control votes in every pool

**Problem.** A voter kept its vote until it failed, and only racks were limited. So every vote stayed in the first pool, and a draining pool gave all of
them up at once. On three pools of six nodes, switching the first off made `status` and every command fail. A restore of that pool from a copy rolled the whole
control group back, which no voter could notice.

| Option | Result |
|---|---|
| A limit for each pool beside that for each rack | Rejected on paper. Two limits can be met together and still defeat a greedy choice, which then drops and re-adds voters in every round. |
| One score for a list of voters, lowered by moving one vote at a time | Chosen. Each move lowers the score, so the choice ends, and repeating it changes nothing. |

The score's terms, in order: a rack's majority, a pool's majority, pools without a vote, votes in a draining pool, and even shares. Single moves could in principle stop short of
the best list. Against an exhaustive search on 500 random layouts of three pools, they removed every majority that could be removed.

**A wrong first version** shared the votes of two pools 3 to 2. One of two pools has a majority whatever is done, so that gained nothing. It cost something: after a power loss from which the
second, still empty pool did not return, three of five voters could not start, because a restarted voter needs three others. Two existing tests showed it. The split is now 4 to 1.
With three pools and five votes, a pool with two votes that stays off after a power loss still blocks the control group. Nine votes, as with 12+4, do not have that problem.

**A draining pool** keeps one vote, as a witness of a restore of the target, and more only to deny another pool a majority. It never gains one. That makes the end of a run monotonic: the
last vote leaves once the walks have finished, and a new leader that has not heard from the sets yet cannot move it back.

The leader keeps its vote among equal choices, because its removal would interrupt the command that usually follows `pool add`.
