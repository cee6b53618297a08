# `tier add` accepted a bucket of the same cluster

**Found by** a model reading the tiering code.

**Symptom.** The command succeeded. A rule of that bucket would then expire the bodies of other versions, or transition them again without end.

**Cause.** Nothing compared the tier with the cluster. URLs cannot be compared: a proxy or another name leads to the same nodes.

**Fix.** While its test object exists, `tier add` looks for that key in the cluster's own bucket of the same name, and is refused if it is there.
New credentials for an existing tier are not checked, so that such a tier stays readable.

**Cost.** One catalog read, if the cluster has a bucket with the remote bucket's name.

**Test.** `TestTierAddRefusesABucketOfTheSameCluster` in `test/features`.
