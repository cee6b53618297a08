# Open: a flow that has lost time ends its run alone

**Found by** a model, on 1,000 nodes (419b6bc3). Of a decommission's 75 targets, 90% had finished after 137 s, and the last after 255 s. The last 1.2 million versions moved at 5,000 to 17,000 a second.

**Cause.** That target was the set that an [overload had stalled](bug-overload-collects-at-the-slowest-set.md) while the others moved. Its rate afterwards was that of any one target: 953,000 a second over 75 is 12,700.
Its log's gate stayed in force, because an audit was listing the bucket. Slots are assigned when a run starts, so no other set could take a part.

**Intended fix.** None is cheap. The gate could admit more when only listings are its clients, since those no longer wait for the applier.

**Test.** None yet.
