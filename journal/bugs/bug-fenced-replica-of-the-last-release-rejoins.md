# Fenced replicas of the last release rejoined with every version twice

**Found by** a model testing overrides in mid-upgrade, on real processes.

**How it showed.** The only survivor of a young set had this release, and the fenced nodes returned with c2996e1. Once one of them led, about 7,300 versions were listed instead of 3,800, in 5 of 5 runs.

**Cause.** That release can [apply the log twice](bug-fenced-replica-applies-log-twice.md), and the fix was only on the returning replica.

**Fix.** After an override, a leader whose log still has its first entry adds no replica of an earlier release, and logs which node needs the upgrade.
Forcing a snapshot at once was rejected, because that release can also apply its old log on top of one.

**Cost.** Such a set takes no writes until enough of those nodes are upgraded, or its leader truncates the log, which an idle one did after 40 to 100 s. They then rejoin through a snapshot.

**Test.** `TestFencedReplicaOfTheLastReleaseJoinsOnlyAfterItsUpgrade` checks the refusal. The duplicates themselves need a race in the old binary.
