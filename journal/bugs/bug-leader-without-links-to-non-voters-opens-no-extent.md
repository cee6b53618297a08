# A leader without its links to the non-voters failed every PUT of its set

**Found by** a model testing failed links on real processes.

In a 4+1 set, the preferred leader lost its links to both non-voters and restarted. Once it led again, every PUT to the set got 503. Nothing was lost.

**Cause.** In each term, the leader opens no extent until all but m drives have reported their highest extent ID. It asked them only directly, and kept leading because it had its quorum.

**Fix.** If too few answer, `FindHighestStoredID` repeats the query, and forwards each call that fails through another node. It requires as many answers as before.
Handing the leadership off was not built: another voter may lack the same links.

**Cost.** While more than m drives are really down, the query takes a second round to fail, of which the relays take up to 3 s. Earlier releases are neither relays nor
targets of forwarded calls, so the fix needs this release on the leader, the drive's node and one other.

**Test.** `TestNewLeaderWithoutItsLinksToTheNonVotersOpensExtents` in `internal/node`.
