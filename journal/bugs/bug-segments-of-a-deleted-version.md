# After a stop, the copied segments of a deleted version stayed

**Found by** a model testing stored bodies, on real processes.

**How it showed.** A rebalance was stopped within a body of 400 MiB, which was then deleted. The target kept 300 MiB until the next run.

**Cause.** Only the walk dropped a body's segments. Outside a run, the reclaimer removes the source's record.

**Fix.** The reclaimer drops them first. **Cost.** One log entry at the owner for each deleted version above 48 MiB or with several ranges on a sealed source. A model found by reading that the first fix missed the latter.

**Tests.** `TestReclaimerDropsTheSegmentsOfADeletedVersion` and `TestReclaimerDropsTheSegmentsOfASmallBodyWithSeveralRanges`.
