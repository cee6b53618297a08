# The upgrade's steps let a diverged replica lead

**Found by** a model following the changelog from c2996e1, on real processes.

**How it showed.** A follower had [diverged](bug-old-log-applied-after-a-snapshot.md) under c2996e1, and had never led. In 4 of 6 upgrades it led for about 5 s, and 243 to 311 acknowledged versions were missing afterwards.

**Cause.** The changelog put the search for such replicas after the rolling restart, which is what moves the leadership.

**Fix.** That search is now the first step. With the replica replaced first, 2 of 2 upgrades lost nothing.

**Cost.** None. The defect was in the instructions, and no test covers their order. The voters now also [detect such a replica](bug-diverged-replica-goes-unnoticed.md).
