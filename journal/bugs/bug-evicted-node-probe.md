# An evicted node never answered 410

**Found by** a model testing the replacement of nodes.

**Symptom.** After `node replace` of a running node, its `serving` probe answered 503 "no reachable quorum" for ever, also after a restart.

**Cause.** The probe looked only at the node's own map. The other nodes refuse an evicted one, so it never receives the map that evicts it.

**Fix.** A failing probe asks the control voters, and answers 410 if one refuses the node as evicted. Nothing is stored.

**Cost.** A failing probe takes up to 1 s longer while the control group is silent.

**Test.** `TestProbesOfAnEvictedNodeAnswerGone`.
