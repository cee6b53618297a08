# An upgraded node could not sync with a control leader of format version 3

**Found by** two models testing fixes in mixed clusters. The [fix for cloned nodes](bug-cloned-node.md) caused it, and no release has it.

**Symptom.** Until the control leader was upgraded, bucket requests through upgraded nodes got 503 or 500, and `node check` failed.

**Cause.** The sync request and the status query each had a new field, and a request with an unknown field is refused. The rolling upgrade test caught the second, but sent no bucket request.

**Fix.** The fields are set only from format version 4. Until then the control leader does not look for a clone, whose address can stay in the map for a minute after it exits, and `node check` above 100 nodes uses the last poll.

**Test.** `TestRollingUpgradeFromTheLastRelease` now changes and reads a bucket through every node at each stage.
