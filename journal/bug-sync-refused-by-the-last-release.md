# An upgraded node could not sync with a control leader of format version 3

**Found by** a model testing relays in a mixed cluster. The [fix for cloned nodes](bug-cloned-node.md) caused it, and no release has it.

**Symptom.** Until the control leader was upgraded, bucket requests through upgraded nodes got 503 or 500.

**Cause.** The sync request had a new field, and a request with an unknown field is refused. The rolling upgrade test sent only object requests.

**Fix.** The field is set only from format version 4.

**Test.** `TestRollingUpgradeFromTheLastRelease` now changes and reads a bucket through every node at each stage.
